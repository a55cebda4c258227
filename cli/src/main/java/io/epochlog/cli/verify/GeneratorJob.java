package io.epochlog.cli.verify;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.connector.generator.GeneratorSource;
import io.epochlog.connector.generator.GeneratorSourceFactory;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.jobfile.JobFileParser;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** A job whose source is the generator, with a local copy of that source for checkers. */
public record GeneratorJob(SubmitJobRequest request, GeneratorSource source) {
  /** Writes {@code fields} as a job file, and parses it as {@code epochlog job submit} does. */
  public static GeneratorJob create(Path jobFile, Map<String, ?> fields) throws IOException {
    Files.writeString(jobFile, new YAMLMapper().writeValueAsString(fields));
    SubmitJobRequest request = new JobFileParser(ConnectorRegistry.load()).parseJobFile(jobFile);
    return new GeneratorJob(request, findSource(request.getJob()).orElseThrow());
  }

  /** Returns a local copy of the source of {@code job}, if that is the generator. */
  public static Optional<GeneratorSource> findSource(JobSpec job) {
    GeneratorSourceFactory factory = new GeneratorSourceFactory();
    return Optional.of(job.getSource().getConnector())
        .filter(connector -> connector.getType().equals(factory.getType()))
        .map(
            connector ->
                factory.createSource(
                    new ConnectorOptions(connector),
                    Schemas.fromMessage(job.getSchema()),
                    job.getVnodeCount()));
  }

  /** Returns a local source with the options {@code fields}, and {@code splitCount} splits. */
  public static GeneratorSource createSource(Map<String, String> fields, int splitCount) {
    ConnectorOptions options = ConnectorOptions.create("generator", Path.of(""));
    for (Map.Entry<String, String> field : fields.entrySet()) {
      options = options.withOption(field.getKey(), field.getValue());
    }
    GeneratorSourceFactory factory = new GeneratorSourceFactory();
    try {
      return factory.createSource(
          options, factory.getDefaultSchema(options).orElseThrow(), splitCount);
    } catch (InvalidOptionException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns the job's name. */
  public String getName() {
    return request.getJob().getName();
  }

  /** Returns the final row count of each vnode. The source's options must determine it. */
  public long[] computeExpectedRowCounts() {
    return IntStream.range(0, request.getJob().getVnodeCount())
        .mapToLong(vnode -> source.getSchedule().getExpectedRowCount(vnode).orElseThrow())
        .toArray();
  }
}
