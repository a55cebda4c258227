package io.epochlog.connector.sql.dialect;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a file that SQLite has opened. SQLite goes on reading and writing a file that was
 * deleted or replaced, where no other process finds the rows.
 */
public final class DatabaseFile {
  private final Path path;
  private final @Nullable Object fileKey;

  /** Identifies the file that is now at {@code path}. */
  public DatabaseFile(Path path) throws SQLException {
    this.path = path;
    fileKey = readFileKey(path);
  }

  /** Throws unless the path still names the same file. */
  public void verifyIdentity() throws SQLException {
    if (!Objects.equals(fileKey, readFileKey(path))) {
      throw new SQLException("the file was replaced while it was open");
    }
  }

  private static @Nullable Object readFileKey(Path path) throws SQLException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (IOException e) {
      throw new SQLException("the file is no longer accessible: " + e, e);
    }
  }
}
