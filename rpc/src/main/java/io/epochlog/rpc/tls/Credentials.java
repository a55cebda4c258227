package io.epochlog.rpc.tls;

import io.epochlog.rpc.config.ConfigException;
import io.epochlog.rpc.config.TlsFiles;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.util.List;
import java.util.Set;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** One holder's key and certificates, in the forms that TLS libraries take. Thread-safe. */
public final class Credentials {
  private static final List<String> KEY_TYPES = List.of("P-256", "P-384", "RSA");

  private final Identity identity;
  private final List<X509Certificate> certificateChain;
  private final PrivateKey privateKey;
  private final X509TrustManager authorities;

  private Credentials(TlsFiles files) throws GeneralSecurityException, IOException {
    certificateChain = PemFiles.readCertificates(files.certificateFile());
    X509Certificate certificate = certificateChain.get(0);
    certificate.checkValidity();
    checkKeyType(certificate.getPublicKey());
    identity = Identity.readCertificate(certificate);
    privateKey =
        PemFiles.readPrivateKey(files.keyFile(), certificate.getPublicKey().getAlgorithm());
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    for (X509Certificate authority : PemFiles.readCertificates(files.authorityFile())) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    authorities = (X509TrustManager) factory.getTrustManagers()[0];
  }

  /** The JDK reads more kinds of key than BoringSSL's default signature algorithms accept. */
  private static void checkKeyType(PublicKey key) throws InvalidKeyException {
    String type =
        key instanceof ECPublicKey curveKey
            ? "P-" + curveKey.getParams().getCurve().getField().getFieldSize()
            : key.getAlgorithm();
    if (!KEY_TYPES.contains(type)) {
      throw new InvalidKeyException(
          "the key type %s is not supported; issue the certificate for one of %s"
              .formatted(type, KEY_TYPES));
    }
  }

  /**
   * Reads the files.
   *
   * @throws ConfigException if one is unreadable, or if the certificate has expired or belongs to
   *     another cluster than {@code clusterId}
   */
  public static Credentials readFiles(TlsFiles files, String clusterId) {
    Credentials credentials;
    try {
      credentials = new Credentials(files);
    } catch (GeneralSecurityException | IOException e) {
      throw new ConfigException(files.certificateFile() + ": unusable certificate: " + e, e);
    }
    if (!credentials.identity.clusterId().equals(clusterId)) {
      throw new ConfigException(
          "%s: the certificate is for cluster %s, but cluster_id is %s"
              .formatted(files.certificateFile(), credentials.identity.clusterId(), clusterId));
    }
    return credentials;
  }

  /** Returns the holder's certificate, followed by any intermediate ones. */
  public List<X509Certificate> getCertificateChain() {
    return certificateChain;
  }

  /** Returns the subject of the holder's certificate. */
  public Identity getIdentity() {
    return identity;
  }

  /** Returns the holder's key. */
  public PrivateKey getPrivateKey() {
    return privateKey;
  }

  /**
   * Creates a trust manager that accepts peers of this cluster with one of {@code peerRoles}. It
   * checks no host name: the role takes its place.
   */
  public X509ExtendedTrustManager createTrustManager(Set<Role> peerRoles) {
    return new RoleTrustManager(authorities, identity.clusterId(), peerRoles);
  }
}
