package io.epochlog.rpc.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/**
 * One mapping of a YAML file, whose texts may have environment variables. Every error names the
 * file and the field.
 */
final class ConfigSection {
  static final String VERSION_FIELD = "format_version";
  private static final int FORMAT_VERSION = 1;
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{([A-Za-z_]\\w*)}");
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
          .build();

  private final Path file;
  private final String prefix;
  private final JsonNode node;

  private ConfigSection(Path file, String prefix, JsonNode node) {
    this.file = file;
    this.prefix = prefix;
    this.node = node;
  }

  static void loadParser() {
    MAPPER.readTree("{list: [text, 1, true]}");
  }

  static ConfigSection readFile(Path file) {
    JsonNode node;
    try {
      node = MAPPER.readTree(Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": no such file", e);
    } catch (IOException e) {
      throw new ConfigException(file + ": cannot be read: " + e, e);
    } catch (JacksonException e) {
      throw new ConfigException(file + ": invalid YAML: " + e.getOriginalMessage(), e);
    }
    if (!node.isObject()) {
      throw new ConfigException(file + ": expected a YAML mapping of fields to values");
    }
    ConfigSection root = new ConfigSection(file, "", node);
    if (root.hasField(VERSION_FIELD) && node.get(VERSION_FIELD).asInt(0) != FORMAT_VERSION) {
      throw root.createError(
          VERSION_FIELD, "expected " + FORMAT_VERSION + ", got " + node.get(VERSION_FIELD));
    }
    return root;
  }

  static void writeFile(Path file, Map<String, Object> fields) throws IOException {
    Map<String, Object> document = new LinkedHashMap<>();
    document.put(VERSION_FIELD, FORMAT_VERSION);
    document.putAll(fields);
    Files.createDirectories(getDirectory(file));
    Files.write(file, MAPPER.writeValueAsBytes(document));
  }

  /** Returns {@code target} relative to the directory of {@code file}, or absolute if outside. */
  static String formatPath(Path file, Path target) {
    Path absoluteTarget = target.toAbsolutePath().normalize();
    if (!absoluteTarget.startsWith(getDirectory(file))) {
      return absoluteTarget.toString();
    }
    String path = getDirectory(file).relativize(absoluteTarget).toString();
    return path.isEmpty() ? "." : path;
  }

  private static Path getDirectory(Path file) {
    return file.toAbsolutePath().resolveSibling("").normalize();
  }

  void rejectUnknownFields(String... knownFields) {
    for (String field : node.propertyNames()) {
      if (!List.of(knownFields).contains(field)) {
        throw createError(field, "unknown field; expected " + String.join(", ", knownFields));
      }
    }
  }

  boolean hasField(String field) {
    return node.hasNonNull(field);
  }

  boolean getFlag(String field) {
    if (hasField(field) && !node.get(field).isBoolean()) {
      throw createError(field, "expected true or false, got " + node.get(field));
    }
    return node.path(field).asBoolean(false);
  }

  String getText(String field) {
    JsonNode value = getRequired(field);
    if (!value.isValueNode() || value.asString().isBlank()) {
      throw createError(field, "expected text, got " + value);
    }
    return VARIABLE
        .matcher(value.asString())
        .replaceAll(match -> Matcher.quoteReplacement(readVariable(field, match.group(1))));
  }

  private String readVariable(String field, String name) {
    String value = System.getenv(name);
    if (value == null || value.isBlank()) {
      throw createError(field, "the environment variable " + name + " is not set, or is empty");
    }
    return value;
  }

  String getAddress(String field) {
    String address = getText(field);
    try {
      Addresses.parseAddress(address);
    } catch (IllegalArgumentException e) {
      throw createError(field, String.valueOf(e.getMessage()));
    }
    return address;
  }

  Path getPath(String field) {
    return getDirectory(file).resolve(getText(field)).normalize();
  }

  ConfigSection getSection(String field) {
    return createChild(field, getRequired(field));
  }

  List<ConfigSection> getSections(String field) {
    JsonNode list = getRequired(field);
    if (!list.isArray() || list.isEmpty()) {
      throw createError(field, "expected a list with at least one entry");
    }
    List<ConfigSection> sections = new ArrayList<>();
    for (JsonNode entry : list) {
      sections.add(createChild(field + "[" + sections.size() + "]", entry));
    }
    return sections;
  }

  ConfigException createError(String field, String problem) {
    return new ConfigException(file + ": " + prefix + field + ": " + problem);
  }

  private ConfigSection createChild(String field, JsonNode value) {
    if (!value.isObject()) {
      throw createError(field, "expected a mapping, got " + value);
    }
    return new ConfigSection(file, prefix + field + ".", value);
  }

  private JsonNode getRequired(String field) {
    if (!hasField(field)) {
      throw createError(field, "required field is missing");
    }
    return node.get(field);
  }
}
