package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.system.Programs;
import io.epochlog.system.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Runs the pods of the rendered chart as processes. In place of Kubernetes, it maps their mounts to
 * directories, and their host names to loopback addresses.
 */
class HelmChartIT {
  private static final Path CHART = Programs.CHECKOUT.resolve("deploy/helm/epochlog");
  private static final String NAMESPACE = "payments";

  private record Pod(String name, int index, JsonNode spec) {}

  @TempDir Path directory;
  private final int port = LocalPorts.findFreeRange(2);
  private final List<Process> processes = new ArrayList<>();
  private List<JsonNode> manifests = List.of();

  @AfterEach
  void stopPods() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void runsAJobOnThePodsOfThreeZones() throws Exception {
    renderChart("blob.replicas=4,worker.replicas=1");
    List<String> readinessUrls = new ArrayList<>();
    List<Pod> pods = new ArrayList<>();
    for (JsonNode set : listManifests("StatefulSet")) {
      for (int index = 0; index < set.at("/spec/replicas").asInt(); index++) {
        String name = set.at("/metadata/name").asString() + "-" + index;
        pods.add(new Pod(name, index, set.at("/spec/template/spec")));
        String address = "127.0.0." + (pods.size() + 1);
        addHost(address, name + "." + set.at("/spec/serviceName").asString());
        String path =
            pods.getLast().spec().at("/containers/0/readinessProbe/httpGet/path").asString();
        readinessUrls.add("http://%s:%d%s".formatted(address, port + 1, path));
      }
    }
    for (Pod pod : pods) {
      processes.add(
          createProcess(pod)
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve(pod.name() + ".log").toFile())
              .start());
    }
    for (String url : readinessUrls) {
      await(url)
          .atMost(Duration.ofMinutes(2))
          .ignoreExceptions()
          .untilAsserted(() -> assertThat(URI.create(url).toURL().openStream()).hasContent("ok"));
    }

    Path jobFile = directory.resolve("job.yaml");
    Files.writeString(
        jobFile,
        """
        name: events
        parallelism: 2
        backlog_cap: 100MiB
        source: {type: generator, row_count: 1000}
        sinks: [{name: local, type: digest, path: local.db}]
        """);
    runAsAdministrator("job", "submit", jobFile.toString());
    runAsAdministrator("job", "wait", "events", "--timeout", "2m");

    JsonNode status = JsonMapper.shared().readTree(runAsAdministrator("status", "--json"));
    assertThat(status.at("/jobs/0/sinks/0/committed_rows").asLong()).isEqualTo(1000);
    assertThat(
            status
                .get("nodes")
                .valueStream()
                .filter(node -> node.get("role").asString().equals("blob"))
                .map(
                    node ->
                        node.get("id").asString() + " " + node.get("failure_domain").asString()))
        .containsExactlyInAnyOrder(
            "fraud-blob-0 zone-0",
            "fraud-blob-1 zone-1",
            "fraud-blob-2 zone-2",
            "fraud-blob-3 zone-0");
  }

  /** Kubernetes before 1.35 gives a pod no zone, and sets the variable to an empty string. */
  @Test
  void startsNoNodeWithoutAZone() throws Exception {
    renderChart("failureDomain=zone");
    JsonNode spec = listManifests("StatefulSet").getFirst().at("/spec/template/spec");
    ProcessBuilder builder = createProcess(new Pod("fraud-coordinator-0", 0, spec));
    builder.environment().put("FAILURE_DOMAIN", "");

    Process process = builder.start();
    processes.add(process);

    assertThat(process.errorReader().readAllAsString())
        .contains(
            "failure_domain: the environment variable FAILURE_DOMAIN is not set, or is empty");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  private void renderChart(String values) throws IOException, InterruptedException {
    String credentials = directory.resolve("credentials").toString();
    assertThat(
            TestCluster.runStandaloneCommand(
                    "cluster", "create-credentials", "fraud-1", "--output", credentials)
                .exitCode())
        .isZero();
    Path installed = Path.of(System.getProperty("user.home"), ".cache/epochlog/helm/bin/helm");
    Path helm = Files.exists(installed) ? installed : Programs.findProgram("helm");
    String settings = "image=epochlog:test,clusterId=fraud-1,port=%d,%s".formatted(port, values);
    String text =
        readOutput(
            new ProcessBuilder(
                helm.toString(),
                "template",
                "fraud",
                CHART.toString(),
                "--namespace",
                NAMESPACE,
                "--set",
                settings));
    manifests = new YAMLMapper().readerFor(JsonNode.class).<JsonNode>readValues(text).readAll();
  }

  private List<JsonNode> listManifests(String kind) {
    return manifests.stream().filter(node -> node.path("kind").asString().equals(kind)).toList();
  }

  private void addHost(String address, String host) throws IOException {
    Files.writeString(
        directory.resolve("hosts"),
        "%s %s.%s.svc.cluster.local\n".formatted(address, host, NAMESPACE),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  private String runAsAdministrator(String... arguments) throws IOException, InterruptedException {
    JsonNode spec = listManifests("Deployment").getFirst().at("/spec/template/spec");
    ProcessBuilder builder = createProcess(new Pod("administrator", 0, spec));
    builder.command().addAll(List.of(arguments));
    return readOutput(builder);
  }

  private ProcessBuilder createProcess(Pod pod) throws IOException {
    Map<String, Path> mounts = createMounts(pod);
    JsonNode container = pod.spec().at("/containers/0");
    ProcessBuilder builder = Programs.createCommandProcess();
    builder
        .command()
        .addAll(1, List.of("-Xmx1g", "-Djdk.net.hosts.file=" + directory.resolve("hosts")));
    container
        .path("args")
        .forEach(text -> builder.command().add(mapPaths(text.asString(), mounts)));
    for (JsonNode variable : container.get("env")) {
      String value =
          switch (variable.at("/valueFrom/fieldRef/fieldPath").asString("")) {
            case "metadata.name" -> pod.name();
            case "metadata.labels['topology.kubernetes.io/zone']" -> "zone-" + pod.index() % 3;
            default -> mapPaths(variable.get("value").asString(), mounts);
          };
      builder.environment().put(variable.get("name").asString(), value);
    }
    return builder;
  }

  /** Returns the directories by mount path, and writes the pod's ConfigMap. */
  private Map<String, Path> createMounts(Pod pod) throws IOException {
    Map<String, Path> volumes = new HashMap<>();
    for (JsonNode volume : pod.spec().get("volumes")) {
      if (volume.has("secret")) {
        String role = volume.at("/secret/secretName").asString().replace("fraud-", "");
        volumes.put(volume.get("name").asString(), directory.resolve("credentials").resolve(role));
      }
    }
    Map<String, Path> mounts = new HashMap<>();
    for (JsonNode mount : pod.spec().at("/containers/0/volumeMounts")) {
      Path volume =
          volumes.computeIfAbsent(
              mount.get("name").asString(), directory.resolve(pod.name())::resolve);
      mounts.put(mount.get("mountPath").asString(), Files.createDirectories(volume));
    }
    // The other directories may lie in it.
    mounts.remove("/tmp");
    for (JsonNode map : listManifests("ConfigMap")) {
      if (map.at("/metadata/name").equals(pod.spec().at("/volumes/0/configMap/name"))) {
        for (Map.Entry<String, JsonNode> file : map.get("data").properties()) {
          Files.writeString(
              volumes.get("config").resolve(file.getKey()),
              mapPaths(file.getValue().asString(), mounts));
        }
      }
    }
    return mounts;
  }

  private static String mapPaths(String text, Map<String, Path> mounts) {
    String mapped = text;
    for (Map.Entry<String, Path> mount : mounts.entrySet()) {
      mapped = mapped.replace(mount.getKey(), mount.getValue().toString());
    }
    return mapped;
  }

  private String readOutput(ProcessBuilder builder) throws IOException, InterruptedException {
    Path errorFile = directory.resolve("errors");
    Process process = builder.redirectError(errorFile.toFile()).start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(Files.readString(errorFile)).isZero();
    return output;
  }
}
