package io.epochlog.connector.flink;

import java.lang.reflect.Field;
import java.util.Optional;

/**
 * Accesses fields of Flink's classes. Flink 1.20 to 2.3 have all that this module names. It is
 * public for the module's other packages, and not for applications.
 */
public final class PrivateFields {
  private PrivateFields() {}

  /** Returns a field that the class of {@code owner} or a superclass declares. */
  public static Object readField(Object owner, String name) throws ReflectiveOperationException {
    return openField(owner, name).get(owner);
  }

  public static void writeField(Object owner, String name, Object value)
      throws ReflectiveOperationException {
    openField(owner, name).set(owner, value);
  }

  /** Returns whether the class of {@code owner} or a superclass declares the field. */
  public static boolean hasField(Object owner, String name) {
    return findField(owner, name).isPresent();
  }

  private static Field openField(Object owner, String name) throws NoSuchFieldException {
    Field field =
        findField(owner, name)
            .orElseThrow(
                () ->
                    new NoSuchFieldException(owner.getClass().getName() + " has no field " + name));
    field.setAccessible(true);
    return field;
  }

  private static Optional<Field> findField(Object owner, String name) {
    for (Class<?> type = owner.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getName().equals(name)) {
          return Optional.of(field);
        }
      }
    }
    return Optional.empty();
  }
}
