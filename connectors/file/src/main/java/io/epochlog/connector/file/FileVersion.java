package io.epochlog.connector.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The attributes that change when a file is edited or replaced.
 *
 * @param changedAt the inode's change time, which a program cannot set back
 */
record FileVersion(
    @Nullable Object fileKey, long sizeBytes, FileTime modifiedAt, FileTime changedAt) {
  /** Returns the file's current version, or null if it is inaccessible. */
  static @Nullable FileVersion readVersion(Path file) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return new FileVersion(
          attributes.fileKey(),
          attributes.size(),
          attributes.lastModifiedTime(),
          file.getFileSystem().supportedFileAttributeViews().contains("unix")
              ? (FileTime) Files.getAttribute(file, "unix:ctime")
              : attributes.lastModifiedTime());
    } catch (IOException e) {
      return null;
    }
  }

  long getModifiedNanos() {
    return modifiedAt.to(TimeUnit.NANOSECONDS);
  }

  /** Returns a value that changes with either time. */
  long getTimeDigest() {
    return 31 * getModifiedNanos() + changedAt.to(TimeUnit.NANOSECONDS);
  }

  /**
   * Returns whether an offset has saved this version. Release 0.4.0 saved the modification time.
   */
  boolean hasTimeDigest(long digest) {
    return digest == getTimeDigest() || digest == getModifiedNanos();
  }
}
