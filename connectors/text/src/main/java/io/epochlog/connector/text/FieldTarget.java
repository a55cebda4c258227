package io.epochlog.connector.text;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What becomes of one value of a record, in any format. Immutable. */
public sealed interface FieldTarget {
  /** The target of a value that the user has declared to be ignored. */
  FieldTarget IGNORED = new Ignored();

  /** The value is checked for its format's syntax, and discarded. */
  record Ignored() implements FieldTarget {}

  /** The whole value goes to one column. */
  record Leaf(int column) implements FieldTarget {}

  /** The value is discarded, and {@code listener} runs if the field exists, even as null. */
  record Presence(Runnable listener) implements FieldTarget {}

  /** The value is read once for each of {@code targets}. */
  record Multiple(List<FieldTarget> targets) implements FieldTarget {}

  /** The value is an object or an array, whose members have their own targets. */
  final class Container implements FieldTarget {
    private final String path;
    private final Map<String, FieldTarget> fields;
    private final List<FieldTarget> fieldTargets;
    private final FieldNames names;
    private final Map<Integer, FieldTarget> elements;
    private final boolean ignoresOthers;

    /** Creates a container that errors call {@code path}, which is empty for a whole record. */
    public Container(
        String path,
        Map<String, FieldTarget> fields,
        Map<Integer, FieldTarget> elements,
        boolean ignoresOthers) {
      this.path = path;
      this.fields = ImmutableMap.copyOf(fields);
      this.elements = ImmutableMap.copyOf(elements);
      this.ignoresOthers = ignoresOthers;
      fieldTargets = List.copyOf(fields.values());
      names = new FieldNames(List.copyOf(fields.keySet()));
    }

    public Map<String, FieldTarget> getFields() {
      return fields;
    }

    public Map<Integer, FieldTarget> getElements() {
      return elements;
    }

    /** Returns whether a member that has no target is ignored, and no error. */
    public boolean ignoresOthers() {
      return ignoresOthers;
    }

    /** Returns the target that the mapping names for a field, if there is one. */
    public @Nullable FieldTarget findNamedField(String name) {
      int index = names.findColumn(name);
      return index == FieldNames.UNKNOWN ? null : fieldTargets.get(index);
    }

    /** Returns the target of a field, or null if the field is an error. */
    public @Nullable FieldTarget findField(String name) {
      FieldTarget target = findNamedField(name);
      return target == null && ignoresOthers ? IGNORED : target;
    }

    /**
     * Like {@link #findField} for all fields of a writer's schema, each given as its name and its
     * aliases. A target goes to one field: by its exact name, or else to the first that matches.
     */
    public List<@Nullable FieldTarget> matchFields(List<List<String>> namesByField) {
      Set<FieldTarget> takenTargets = new HashSet<>();
      namesByField.forEach(
          spellings -> takenTargets.add(fields.getOrDefault(spellings.getFirst(), IGNORED)));
      List<@Nullable FieldTarget> targets = new ArrayList<>();
      for (List<String> spellings : namesByField) {
        FieldTarget target = fields.get(spellings.getFirst());
        for (int index = 0; target == null && index < spellings.size(); index++) {
          FieldTarget match = findNamedField(spellings.get(index));
          target =
              match instanceof Ignored || (match != null && takenTargets.add(match)) ? match : null;
        }
        targets.add(target == null && ignoresOthers ? IGNORED : target);
      }
      return targets;
    }

    /** Returns the target of a map's key and adds it to {@code seenTargets}, or throws. */
    public FieldTarget getMapEntry(String key, int entryIndex, Set<FieldTarget> seenTargets) {
      FieldTarget target = findField(key);
      if (target == null) {
        throw createUnknownFieldError(key, entryIndex, /* isDeclared= */ false);
      }
      if (!seenTargets.add(target) && !(target instanceof Ignored)) {
        throw addPath(new InputException("the map has a key twice"));
      }
      return target;
    }

    /** Returns the target of an array's element, or throws {@link InputException}. */
    public FieldTarget getElement(int index) {
      FieldTarget target = elements.get(index);
      if (target == null && !ignoresOthers) {
        throw addPath(
            new InputException(
                "no column takes element %d; %s".formatted(index, FieldNames.IGNORE_ADVICE)));
      }
      return target == null ? IGNORED : target;
    }

    /** See {@link FieldNames#createUnknownFieldError}. */
    public InputException createUnknownFieldError(String name, int fieldIndex, boolean isDeclared) {
      return addPath(names.createUnknownFieldError(name, fieldIndex, isDeclared));
    }

    /** Returns the error for a value that is {@code actual}, such as "a string". */
    public InputException createTypeError(String actual) {
      return addPath(
          InputException.createMismatch(
              (elements.isEmpty() ? "an object" : "an array") + ", but got " + actual));
    }

    /** Returns {@code error} as one within this container. */
    public InputException addPath(InputException error) {
      return path.isEmpty()
          ? error
          : new InputException("in \"%s\": %s".formatted(path, error.getMessage()));
    }
  }
}
