package io.epochlog.connector.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The attributes that change when a file is edited or replaced. */
record FileVersion(@Nullable Object fileKey, long sizeBytes, FileTime modifiedAt) {
  /** Returns the file's current version, or null if it is inaccessible. */
  static @Nullable FileVersion readVersion(Path file) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return new FileVersion(
          attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
    } catch (IOException e) {
      return null;
    }
  }

  /**
   * Returns the inode's change time, or 0 if it is unknown. No program can set it back. It is no
   * part of a version, because chmod, chown and a new link change it too.
   */
  static long readChangedNanos(Path file) {
    try {
      return file.getFileSystem().supportedFileAttributeViews().contains("unix")
          ? ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.NANOSECONDS)
          : 0;
    } catch (IOException e) {
      return 0;
    }
  }

  long getModifiedNanos() {
    return modifiedAt.to(TimeUnit.NANOSECONDS);
  }
}
