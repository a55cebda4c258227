package io.epochlog.connector.flink;

import java.lang.reflect.Field;

/**
 * Accesses fields of Flink's classes. Flink 1.20 to 2.3 have all that this module names. It is
 * public for the source's package, and not for applications.
 */
public final class PrivateFields {
  private PrivateFields() {}

  /** Returns a field that the class of {@code owner} or a superclass declares. */
  public static Object readField(Object owner, String name) throws ReflectiveOperationException {
    return findField(owner, name).get(owner);
  }

  public static void writeField(Object owner, String name, Object value)
      throws ReflectiveOperationException {
    findField(owner, name).set(owner, value);
  }

  private static Field findField(Object owner, String name) throws NoSuchFieldException {
    for (Class<?> type = owner.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getName().equals(name)) {
          field.setAccessible(true);
          return field;
        }
      }
    }
    throw new NoSuchFieldException(owner.getClass().getName() + " has no field " + name);
  }
}
