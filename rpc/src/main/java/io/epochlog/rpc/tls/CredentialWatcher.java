package io.epochlog.rpc.tls;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.epochlog.rpc.config.ConfigException;
import io.epochlog.rpc.config.TlsFiles;
import io.epochlog.rpc.proto.CertificateStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a process's TLS files again when they change, and logs an approaching expiry. It has its
 * own thread, so that a slow file system blocks no event loop. Thread-safe.
 */
public final class CredentialWatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialWatcher.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration WARNING_INTERVAL = Duration.ofHours(1);

  private final TlsFiles files;
  private final Consumer<Credentials> listener;
  private final Thread thread;
  private volatile Credentials credentials;

  // Confined to the thread.
  private @Nullable HashCode loadedDigest;
  private String loadError = "";
  private Instant nextWarningTime = Instant.MIN;

  /**
   * Starts the thread.
   *
   * @param listener gets each replacement of {@code initial}, and may refuse it with a {@link
   *     ConfigException}
   */
  public CredentialWatcher(TlsFiles files, Credentials initial, Consumer<Credentials> listener) {
    this.files = files;
    this.listener = listener;
    credentials = initial;
    thread = new Thread(this::pollFiles, "credential-watcher");
    thread.setDaemon(true);
    thread.start();
  }

  /** Describes the certificate that new connections present. */
  public CertificateStatus describeCertificate() {
    return credentials.describeExpiry(Instant.now());
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void pollFiles() {
    try {
      while (true) {
        logExpiry();
        Thread.sleep(POLL_INTERVAL.toMillis());
        loadChangedFiles();
      }
    } catch (InterruptedException closed) {
      // The runtime has closed.
    }
  }

  private void loadChangedFiles() {
    try {
      HashCode digest = hashFiles();
      if (!digest.equals(loadedDigest)) {
        replaceCredentials(Credentials.readFiles(files, credentials.getIdentity().clusterId()));
        loadedDigest = digest;
      }
      loadError = "";
    } catch (IOException | ConfigException e) {
      if (!e.toString().equals(loadError) && !Thread.currentThread().isInterrupted()) {
        loadError = e.toString();
        LOG.warn(
            "the former TLS files stay in use, because the present ones are unusable: {}",
            loadError);
      }
    }
  }

  private void replaceCredentials(Credentials loaded) {
    if (loaded.hasCertificatesOf(credentials)) {
      return;
    }
    if (loaded.getIdentity().role() != credentials.getIdentity().role()) {
      throw new ConfigException(
          "%s: the certificate is for %s, but this process is %s"
              .formatted(files.certificateFile(), loaded.getIdentity(), credentials.getIdentity()));
    }
    listener.accept(loaded);
    credentials = loaded;
    nextWarningTime = Instant.MIN;
    LOG.info(
        "loaded the TLS files again; the certificate expires at {}",
        Instant.ofEpochMilli(describeCertificate().getExpiresAtMs()));
  }

  private HashCode hashFiles() throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    for (Path file : List.of(files.certificateFile(), files.keyFile(), files.authorityFile())) {
      hasher.putBytes(Files.readAllBytes(file));
    }
    return hasher.hash();
  }

  private void logExpiry() {
    CertificateStatus certificate = describeCertificate();
    if (certificate.getExpiring() && Instant.now().isAfter(nextWarningTime)) {
      nextWarningTime = Instant.now().plus(WARNING_INTERVAL);
      LOG.warn(
          "{}: the certificate expires at {}, after which this process opens no connection; replace the file",
          files.certificateFile(),
          Instant.ofEpochMilli(certificate.getExpiresAtMs()));
    }
  }
}
