package io.epochlog.cli.cluster;

import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.config.ConfigException;
import io.epochlog.rpc.config.TlsFiles;
import io.epochlog.rpc.tls.CertificateAuthority;
import io.epochlog.rpc.tls.Credentials;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Issues the credentials that a cluster's directory lacks. It opens the authority only then, so the
 * authority's key may be kept elsewhere, and it never creates one.
 */
final class CredentialIssuer {
  static final String REPLACE_OPTION = "--replace-authority";

  private final Path authorityDirectory;
  private final String clusterId;
  private final List<TlsFiles> existingCredentials;
  private @Nullable CertificateAuthority authority;

  CredentialIssuer(Path authorityDirectory, String clusterId, List<TlsFiles> existingCredentials) {
    this.authorityDirectory = authorityDirectory;
    this.clusterId = clusterId;
    this.existingCredentials = existingCredentials;
  }

  /** Returns {@code stored} if it is usable or has the user's own paths, else new credentials. */
  TlsFiles provideCredentials(
      @Nullable TlsFiles stored, Path outputDirectory, String name, Role role) throws IOException {
    if (stored != null
        && (!stored.equals(CertificateAuthority.locateCredentials(outputDirectory, name))
            || findRole(stored) == role)) {
      return stored;
    }
    if (authority == null) {
      authority = openAuthority(name);
    }
    return authority.issueCredentials(outputDirectory, name, role);
  }

  /** Returns whether certificates can be issued. */
  boolean hasAuthority() {
    try {
      openAuthority("a client");
      return true;
    } catch (CommandException _) {
      return false;
    }
  }

  private CertificateAuthority openAuthority(String name) {
    try {
      CertificateAuthority opened = CertificateAuthority.open(authorityDirectory, clusterId);
      for (TlsFiles files : existingCredentials) {
        if (findRole(files) != null && !opened.isTrustedBy(files.authorityFile())) {
          throw createError(name, files.authorityFile() + " does not trust the present authority");
        }
      }
      return opened;
    } catch (ConfigException e) {
      throw createError(name, Objects.toString(e.getMessage()));
    }
  }

  /** Returns null if a file is missing or damaged, or the certificate is not valid here. */
  private @Nullable Role findRole(TlsFiles files) {
    try {
      return Credentials.readFiles(files, clusterId).getIdentity().role();
    } catch (ConfigException _) {
      return null;
    }
  }

  private CommandException createError(String name, String problem) {
    return new CommandException(
        ("cannot issue a certificate for %s: %s; restore the cluster's authority in %s. If it is"
                + " lost, pass %s, which gives every node and client new credentials")
            .formatted(name, problem, authorityDirectory, REPLACE_OPTION));
  }
}
