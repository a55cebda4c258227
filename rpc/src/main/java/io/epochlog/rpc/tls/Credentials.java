package io.epochlog.rpc.tls;

import static java.util.Comparator.comparing;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import io.epochlog.rpc.config.ConfigException;
import io.epochlog.rpc.config.TlsFiles;
import io.epochlog.rpc.proto.CertificateStatus;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.ECPublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** One holder's key and certificates, in the forms that TLS libraries take. Thread-safe. */
public final class Credentials {
  private static final List<String> KEY_TYPES = List.of("P-256", "P-384", "RSA");

  /** A short-lived certificate is usually renewed with a third of its validity left. */
  private static final Duration MAX_WARNING_PERIOD = Duration.ofDays(30);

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
    checkKeyPair(certificate.getPublicKey(), privateKey);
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

  /** During a renewal, one of the two files may have been replaced before the other. */
  private static void checkKeyPair(PublicKey publicKey, PrivateKey key)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(key instanceof ECKey ? "SHA256withECDSA" : "SHA256withRSA");
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(publicKey);
    if (!signature.verify(signed)) {
      throw new InvalidKeyException("key_file holds the key of another certificate");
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

  /** Returns the expiry of the chain's certificate that ends first, as seen at {@code now}. */
  public CertificateStatus describeExpiry(Instant now) {
    X509Certificate first =
        Collections.min(certificateChain, comparing(link -> link.getNotAfter().toInstant()));
    Instant expiry = first.getNotAfter().toInstant();
    Duration validity = Duration.between(first.getNotBefore().toInstant(), expiry);
    Duration warningPeriod = Comparators.min(MAX_WARNING_PERIOD, validity.dividedBy(4));
    return CertificateStatus.newBuilder()
        .setExpiresAtMs(expiry.toEpochMilli())
        .setExpiring(now.isAfter(expiry.minus(warningPeriod)))
        .build();
  }

  /** Returns the subject of the holder's certificate. */
  public Identity getIdentity() {
    return identity;
  }

  /** Returns whether {@code other} has the same chain and trusts the same authorities. */
  boolean hasCertificatesOf(Credentials other) {
    return certificateChain.equals(other.certificateChain)
        && ImmutableSet.copyOf(authorities.getAcceptedIssuers())
            .equals(ImmutableSet.copyOf(other.authorities.getAcceptedIssuers()));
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
