package io.epochlog.rpc.tls;

import io.epochlog.rpc.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;

/** Reads certificates and keys with the JDK alone. */
final class PemFiles {
  private PemFiles() {}

  static List<X509Certificate> readCertificates(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new CertificateException("the file is empty");
      }
      return certificates;
    } catch (IOException | CertificateException e) {
      throw new ConfigException(file + ": cannot read PEM certificates: " + e, e);
    }
  }

  static PrivateKey readPrivateKey(Path file, String algorithm) {
    try {
      String base64 = Files.readString(file).replaceAll("-----[A-Z ]+-----", "");
      return KeyFactory.getInstance(algorithm)
          .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new ConfigException(
          file + ": cannot read an unencrypted PKCS #8 " + algorithm + " key: " + e, e);
    }
  }
}
