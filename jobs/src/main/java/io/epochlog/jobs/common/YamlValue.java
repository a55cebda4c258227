package io.epochlog.jobs.common;

import io.epochlog.core.text.Quantities;
import io.epochlog.core.text.Suggestions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/**
 * A value in a YAML file that knows its position. Scalars stay as they were typed, so {@code 007}
 * and {@code no} are not reinterpreted. Every method throws a {@link CommandException} of the form
 * {@code FILE: line N: FIELD: problem}.
 */
public final class YamlValue {
  private static final Pattern NAME_PATTERN = Pattern.compile("\\w[\\w.-]{0,127}");

  private final Path file;
  private final String fieldPath;
  private final int lineNumber;
  private final Node node;

  private YamlValue(Path file, String fieldPath, int lineNumber, Node node) {
    this.file = file;
    this.fieldPath = fieldPath;
    this.lineNumber = lineNumber;
    this.node = node;
  }

  /** Reads the one document of a file in UTF-8, or in UTF-16 with a byte order mark. */
  public static YamlValue readFile(Path file) {
    LoadSettings settings = LoadSettings.builder().setSchema(new CoreSchema()).build();
    try (InputStream input = Files.newInputStream(file)) {
      Node root =
          new Compose(settings)
              .composeInputStream(input)
              .orElseThrow(() -> new CommandException(file + ": the file is empty"));
      return new YamlValue(file, "", getLineNumber(root.getStartMark()), root);
    } catch (IOException e) {
      throw new CommandException(ErrorMessages.describeFailure(e), e);
    } catch (MarkedYamlEngineException e) {
      throw new CommandException(describeSyntaxError(file, e), e);
    } catch (YamlEngineException e) {
      String problem =
          e.getCause() instanceof CharacterCodingException
              ? "the file is not valid UTF-8; save it in that encoding"
              : ErrorMessages.describeFailure(e.getCause() == null ? e : e.getCause());
      throw new CommandException(file + ": " + problem, e);
    } catch (StackOverflowError e) {
      throw new CommandException(file + ": lists or mappings are nested too deeply", e);
    }
  }

  private static String describeSyntaxError(Path file, MarkedYamlEngineException failure) {
    String context =
        failure
            .getContextMark()
            .map(mark -> " (%s at line %s)".formatted(failure.getContext(), mark.getLine() + 1))
            .orElse("");
    String problem = failure.getProblem() + context;
    return "%s: line %s: invalid YAML: %s%s"
        .formatted(
            file,
            getLineNumber(failure.getProblemMark()),
            problem,
            suggestSyntaxFix(problem, failure.getProblemMark()));
  }

  private static String suggestSyntaxFix(String problem, Optional<Mark> problemMark) {
    if (problem.contains("alias")) {
      return "; put quotes around a value that starts with *";
    }
    boolean hasNonBreakingSpace =
        problemMark.stream()
            .flatMapToInt(mark -> Arrays.stream(mark.getBuffer()))
            .anyMatch(codePoint -> codePoint == '\u00a0');
    return hasNonBreakingSpace
        ? "; the file has a non-breaking space (U+00A0), which YAML does not treat as a space"
        : "";
  }

  private static int getLineNumber(Optional<Mark> mark) {
    return mark.map(position -> position.getLine() + 1).orElse(1);
  }

  /** Returns the absolute directory of the file. */
  public Path getBaseDirectory() {
    return file.toAbsolutePath().resolveSibling("").normalize();
  }

  /** Returns whether the value is empty, {@code ~} or {@code null}. */
  public boolean isNull() {
    return node.getTag().equals(Tag.NULL);
  }

  /** Returns whether the value maps keys to values. */
  public boolean isMapping() {
    return node instanceof MappingNode;
  }

  /** Returns the entries of a mapping in file order, including those with null values. */
  public Map<String, YamlValue> getFields() {
    if (!(node instanceof MappingNode mapping)) {
      throw createTypeError("a mapping of the form key: value");
    }
    Map<String, YamlValue> fields = new LinkedHashMap<>();
    for (NodeTuple entry : mapping.getValue()) {
      int keyLineNumber = getLineNumber(entry.getKeyNode().getStartMark());
      String key = new YamlValue(file, fieldPath, keyLineNumber, entry.getKeyNode()).getText();
      YamlValue value = new YamlValue(file, joinPath(key), keyLineNumber, entry.getValueNode());
      YamlValue previous = fields.put(key, value);
      if (previous != null) {
        throw value.createError("duplicate key; it is also set at line " + previous.lineNumber);
      }
    }
    return fields;
  }

  /** Returns the value of {@code key}, unless it is absent or null. */
  public Optional<YamlValue> findField(String key) {
    return Optional.ofNullable(getFields().get(key)).filter(value -> !value.isNull());
  }

  /** Returns the value of a required key. */
  public YamlValue getField(String key) {
    return findField(key).orElseThrow(() -> createFieldError(key, "a value is required"));
  }

  /** Throws for the first key that is not in {@code knownKeys}, and suggests the nearest. */
  public void rejectUnknownKeys(String... knownKeys) {
    for (String key : getFields().keySet()) {
      if (!List.of(knownKeys).contains(key)) {
        throw createFieldError(key, Suggestions.describeUnknown("key", key, List.of(knownKeys)));
      }
    }
  }

  /** Returns the elements of a list. Any other value counts as a list of one. */
  public List<YamlValue> getElements() {
    if (!(node instanceof SequenceNode sequence)) {
      return List.of(this);
    }
    List<YamlValue> elements = new ArrayList<>();
    for (Node element : sequence.getValue()) {
      String elementPath = fieldPath + "[" + elements.size() + "]";
      elements.add(
          new YamlValue(file, elementPath, getLineNumber(element.getStartMark()), element));
    }
    return elements;
  }

  /** Returns the text of a scalar. */
  public String getText() {
    if (!(node instanceof ScalarNode scalar)) {
      throw createTypeError("a single value");
    }
    return scalar.getValue();
  }

  /** Parses a scalar with a parser that throws {@link IllegalArgumentException}. */
  public <T> T parseText(Function<String, T> parser) {
    try {
      return parser.apply(getText());
    } catch (IllegalArgumentException e) {
      throw createError(ErrorMessages.describeFailure(e));
    }
  }

  /** Returns a name that is safe as a command argument and as a file name. */
  public String getName() {
    if (!NAME_PATTERN.matcher(getText()).matches()) {
      throw createTypeError("a name of 1 to 128 ASCII letters, digits, '_', '.' and '-'");
    }
    return getText();
  }

  /** Returns an integer from {@code minimum} to {@code maximum}, inclusive. */
  public int getInt(int minimum, int maximum) {
    long value = parseText(Quantities::parseLong);
    if (value < minimum || value > maximum) {
      throw createTypeError("an integer from " + minimum + " to " + maximum);
    }
    return (int) value;
  }

  /** Returns an error at this value. */
  public CommandException createError(String problem) {
    String field = fieldPath.isEmpty() ? "" : fieldPath + ": ";
    return new CommandException("%s: line %s: %s%s".formatted(file, lineNumber, field, problem));
  }

  /** Returns an error at {@code key} of this mapping, or at the mapping if the key is absent. */
  public CommandException createFieldError(String key, String problem) {
    return getFields()
        .getOrDefault(key, new YamlValue(file, joinPath(key), lineNumber, node))
        .createError(problem);
  }

  /** Returns an error that contrasts {@code expected} with this value. */
  public CommandException createTypeError(String expected) {
    String actual =
        switch (node) {
          case ScalarNode scalar -> "\"" + scalar.getValue() + "\"";
          case SequenceNode _ -> "a list";
          default -> "a mapping";
        };
    return createError("expected " + expected + ", but got " + actual);
  }

  private String joinPath(String key) {
    return fieldPath.isEmpty() ? key : fieldPath + "." + key;
  }
}
