package io.epochlog.jobs.jobfile;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.jobs.common.ErrorMessages;
import io.epochlog.jobs.common.Limits;
import io.epochlog.jobs.common.YamlValue;
import io.epochlog.rpc.proto.ConnectorSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Turns a source or sink section into connector options, and their errors back into lines. */
final class ConnectorSection {
  private static final int MAX_NESTING_DEPTH = 8;

  /** A call into a connector. */
  interface ConnectorCall<T> {
    T getResult() throws IOException;
  }

  /** A call into a connector that has no result. */
  interface ConnectorAction {
    void runAction() throws IOException;
  }

  private final YamlValue section;
  private final Map<String, YamlValue> valuesByKey = new HashMap<>();
  private final ConnectorOptions options;

  /** Takes every key except {@code frameworkKeys}, which the parser reads itself, as an option. */
  ConnectorSection(YamlValue section, Collection<String> frameworkKeys, FeatureLevel featureLevel) {
    this.section = section;
    ConnectorSpec.Builder spec =
        ConnectorSpec.newBuilder()
            .setType(section.getField("type").getText().toLowerCase(Locale.ROOT))
            .setBaseDirectory(section.getBaseDirectory().toString());
    section
        .getFields()
        .forEach(
            (key, value) -> {
              if (!frameworkKeys.contains(key)) {
                addOption(spec, key, value, 1);
              }
            });
    this.options = ConnectorOptions.createRequested(spec.build()).withFeatureLevel(featureLevel);
  }

  ConnectorOptions getOptions() {
    return options;
  }

  /** Runs {@code call}, and gives a failure the position of the option that caused it. */
  <T> T callConnector(ConnectorCall<T> call) {
    try {
      return call.getResult();
    } catch (InvalidOptionException e) {
      String problem = ErrorMessages.describeFailure(e);
      String keyPrefix = e.getKey() + ": ";
      problem = problem.startsWith(keyPrefix) ? problem.substring(keyPrefix.length()) : problem;
      YamlValue value = valuesByKey.get(e.getKey());
      throw value != null
          ? value.createError(problem)
          : section.createFieldError(e.getKey(), problem);
    } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
      throw section.createError(ErrorMessages.describeFailure(e));
    }
  }

  /** Throws for an option that the connector has not read from {@code readOptions}. */
  void rejectUnknownKeys(ConnectorOptions readOptions, Collection<String> frameworkKeys) {
    runConnector(() -> readOptions.rejectUnknownKeys(frameworkKeys));
  }

  /** Like {@link #callConnector}, for a call without a result. */
  void runConnector(ConnectorAction action) {
    callConnector(
        () -> {
          action.runAction();
          return action;
        });
  }

  /** Returns {@code rows_per_second}, or 0 for no limit. */
  long parseRowRate() {
    return section
        .findField("rows_per_second")
        .map(value -> value.parseText(Limits::parseRowRate))
        .orElse(0L);
  }

  private void addOption(ConnectorSpec.Builder spec, String key, YamlValue value, int depth) {
    if (depth > MAX_NESTING_DEPTH) {
      throw value.createError("options may be nested at most " + MAX_NESTING_DEPTH + " deep");
    }
    if (valuesByKey.put(key, value) != null) {
      throw value.createError("duplicate option \"" + key + "\"");
    }
    if (value.isMapping()) {
      value
          .getFields()
          .forEach((name, child) -> addOption(spec, key + "." + name, child, depth + 1));
    } else {
      List<YamlValue> elements = value.isNull() ? List.of() : value.getElements();
      spec.addOptionsBuilder()
          .setKey(key)
          .addAllValues(elements.stream().map(YamlValue::getText).toList());
    }
  }
}
