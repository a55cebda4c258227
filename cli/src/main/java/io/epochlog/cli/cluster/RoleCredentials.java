package io.epochlog.cli.cluster;

import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.config.TlsFiles;
import io.epochlog.rpc.tls.CertificateAuthority;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** A directory with an authority, and with credentials that all holders of a role share. */
final class RoleCredentials {
  private RoleCredentials() {}

  /** Keeps the usable credentials in {@code directory}, and issues the others. */
  static void writeFiles(Path directory, String clusterId, boolean replacesAuthority)
      throws IOException {
    Path authorityDirectory = directory.resolve("authority");
    Path idFile = directory.resolve("cluster-id");
    if (!Files.exists(idFile)) {
      CertificateAuthority.openOrCreate(authorityDirectory, clusterId);
      Files.writeString(idFile, clusterId + "\n");
    }
    String storedId = Files.readString(idFile).strip();
    if (!storedId.equals(clusterId.strip())) {
      throw new CommandException(
          "%s has the credentials of cluster %s; use another directory for cluster %s"
              .formatted(directory, storedId, clusterId));
    }
    List<TlsFiles> stored =
        Arrays.stream(Role.values()).map(role -> locateFiles(directory, role)).toList();
    if (replacesAuthority) {
      for (TlsFiles files : stored) {
        Files.deleteIfExists(files.certificateFile());
      }
      CertificateAuthority.createFiles(authorityDirectory, clusterId);
    }
    CredentialIssuer issuer = new CredentialIssuer(authorityDirectory, clusterId, stored);
    for (Role role : Role.values()) {
      issuer.provideCredentials(
          locateFiles(directory, role), directory.resolve(role.getName()), role.getName(), role);
    }
  }

  private static TlsFiles locateFiles(Path directory, Role role) {
    return CertificateAuthority.locateCredentials(
        directory.resolve(role.getName()), role.getName());
  }
}
