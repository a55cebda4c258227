package io.epochlog.connector.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The location of a value in a record, such as {@code card.token} or {@code $key.ids[0]}.
 *
 * @param root {@link #VALUE_ROOT}, or another part of the record such as {@code $key}
 */
public record FieldPath(String root, List<Step> steps) {
  /** The root of a path that names none. */
  public static final String VALUE_ROOT = "$value";

  private static final int MAX_STEP_COUNT = 64;
  private static final Pattern ROOT_PATTERN = Pattern.compile("\\$\\w*");
  private static final Pattern STEP_PATTERN =
      Pattern.compile(
          "\\.\"(?<quoted>[^\"]*)\"|\\.(?<plain>[^.\\[\\]\"]+)|\\[(?<index>\\d{1,9})\\]");

  /** One level of a path. */
  public sealed interface Step {}

  /** A field of an object, or a key of a map. */
  public record Name(String name) implements Step {}

  /** An element of an array. */
  public record Index(int index) implements Step {}

  /** Parses {@code text}, or throws {@link IllegalArgumentException}. */
  public static FieldPath parse(String text) {
    Matcher root = ROOT_PATTERN.matcher(text);
    boolean hasRoot = root.lookingAt();
    String rest = hasRoot ? text.substring(root.end()) : "." + text;
    List<Step> steps = new ArrayList<>();
    Matcher step = STEP_PATTERN.matcher(rest);
    for (int start = 0; start < rest.length(); start = step.end()) {
      if (!step.region(start, rest.length()).lookingAt() || steps.size() == MAX_STEP_COUNT) {
        throw new IllegalArgumentException(
            "expected a path such as card.token, items[0].sku or \"a.b\".c, but got \"%s\""
                .formatted(text));
      }
      steps.add(
          step.group("index") == null
              ? new Name(Objects.requireNonNullElse(step.group("quoted"), step.group("plain")))
              : new Index(Integer.parseInt(step.group("index"))));
    }
    // A lone $ is the root in JSONPath.
    return new FieldPath(hasRoot && root.end() > 1 ? root.group() : VALUE_ROOT, List.copyOf(steps));
  }

  /** Returns the steps as one name, as a CSV header or a record's header has it. */
  public String getFlatName() {
    StringBuilder text = new StringBuilder();
    for (Step step : steps) {
      switch (step) {
        case Name(String name) -> text.append(text.isEmpty() ? "" : ".").append(name);
        case Index(int index) -> text.append('[').append(index).append(']');
      }
    }
    return text.toString();
  }

  FieldPath addStep(Step step) {
    return new FieldPath(root, Stream.concat(steps.stream(), Stream.of(step)).toList());
  }
}
