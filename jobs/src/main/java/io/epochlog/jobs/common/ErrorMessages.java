package io.epochlog.jobs.common;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Turns exceptions into messages for the user. */
public final class ErrorMessages {
  private ErrorMessages() {}

  /** Returns the message, with the reason for file system exceptions that hold only a path. */
  public static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return switch (failure) {
      case UncheckedIOException _, CompletionException _, ExecutionException _ when cause != null ->
          describeFailure(Objects.requireNonNull(cause));
      case NoSuchFileException e -> e.getFile() + ": no such file or directory";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case FileAlreadyExistsException e -> e.getFile() + ": a file of that name already exists";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
