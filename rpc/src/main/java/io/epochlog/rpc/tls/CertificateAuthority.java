package io.epochlog.rpc.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.epochlog.core.storage.DurableFiles;
import io.epochlog.rpc.config.ConfigException;
import io.epochlog.rpc.config.TlsFiles;
import java.io.IOException;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * Issues the certificates of one cluster. This is the only class that needs Bouncy Castle, an
 * optional dependency that its users declare themselves.
 */
public final class CertificateAuthority {
  private static final String AUTHORITY_CERTIFICATE = "authority.crt";
  private static final String AUTHORITY_KEY = "authority.key";
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** A machine without a hardware clock starts at this time, and must still reach its peers. */
  private static final Instant VALIDITY_START = Instant.EPOCH;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final String clusterId;
  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(String clusterId, X509Certificate certificate, PrivateKey key) {
    this.clusterId = clusterId;
    this.certificate = certificate;
    this.key = key;
  }

  /** Opens the authority that is stored in {@code directory}, or creates it there. */
  public static CertificateAuthority openOrCreate(Path directory, String clusterId)
      throws IOException {
    if (!Files.exists(directory.resolve(AUTHORITY_CERTIFICATE))) {
      createFiles(directory, clusterId);
    }
    return open(directory, clusterId);
  }

  /** Opens the authority in {@code directory}, or throws {@link ConfigException}. */
  public static CertificateAuthority open(Path directory, String clusterId) {
    return new CertificateAuthority(
        clusterId,
        PemFiles.readCertificates(directory.resolve(AUTHORITY_CERTIFICATE)).get(0),
        PemFiles.readPrivateKey(directory.resolve(AUTHORITY_KEY), "EC"));
  }

  /** Stores a new authority in {@code directory}, in place of any earlier one. */
  public static void createFiles(Path directory, String clusterId) throws IOException {
    KeyPair keys = generateKeys();
    X500Principal subject = new X500Principal("CN=authority,O=" + Rdn.escapeValue(clusterId));
    X509v3CertificateBuilder builder =
        createBuilder(subject, subject, keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    writeKeyPair(
        directory.resolve(AUTHORITY_KEY),
        keys.getPrivate(),
        directory.resolve(AUTHORITY_CERTIFICATE),
        signCertificate(builder, keys.getPrivate()));
  }

  /** Returns the files that {@link #issueCredentials} writes. */
  public static TlsFiles locateCredentials(Path outputDirectory, String name) {
    return new TlsFiles(
        outputDirectory.resolve(AUTHORITY_CERTIFICATE),
        outputDirectory.resolve(name + ".crt"),
        outputDirectory.resolve(name + ".key"));
  }

  /** Returns whether {@code authorityFile} is readable and lists this authority's key. */
  public boolean isTrustedBy(Path authorityFile) {
    try {
      return PemFiles.readCertificates(authorityFile).stream()
          .anyMatch(trusted -> trusted.getPublicKey().equals(certificate.getPublicKey()));
    } catch (ConfigException unreadable) {
      return false;
    }
  }

  /**
   * Writes {@code NAME.crt}, {@code NAME.key} and {@code authority.crt} to {@code outputDirectory},
   * readable by their owner only. Earlier files of those names are replaced.
   */
  public TlsFiles issueCredentials(Path outputDirectory, String name, Role role)
      throws IOException {
    if (!name.matches("\\w[\\w.-]*") || name.equals("authority")) {
      throw new IllegalArgumentException(
          "name must consist of letters, digits, '_', '.' and '-' and differ from 'authority', got '"
              + name
              + "'");
    }
    KeyPair keys = generateKeys();
    X500Principal subject = new Identity(clusterId, role, name).toPrincipal();
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
    X509v3CertificateBuilder builder =
        createBuilder(certificate.getSubjectX500Principal(), subject, keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    TlsFiles files = locateCredentials(outputDirectory, name);
    try {
      // The file may list a second authority, during a change of authority.
      if (!isTrustedBy(files.authorityFile())) {
        writePem(files.authorityFile(), "CERTIFICATE", certificate.getEncoded());
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot encode the authority's certificate", e);
    }
    writeKeyPair(
        files.keyFile(), keys.getPrivate(), files.certificateFile(), signCertificate(builder, key));
    return files;
  }

  private static KeyPair generateKeys() throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot generate a P-256 key", e);
    }
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey publicKey) {
    return new JcaX509v3CertificateBuilder(
        issuer,
        new BigInteger(127, RANDOM),
        Date.from(VALIDITY_START),
        Date.from(Instant.now().plus(VALIDITY)),
        subject,
        publicKey);
  }

  private static byte[] signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
      throws IOException {
    try {
      return builder
          .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))
          .getEncoded();
    } catch (OperatorCreationException e) {
      throw new IOException("cannot sign with the authority's key, which must be an EC key", e);
    }
  }

  /** An interruption leaves no certificate beside a key that does not match it. */
  private static void writeKeyPair(
      Path keyFile, PrivateKey privateKey, Path certificateFile, byte[] encodedCertificate)
      throws IOException {
    Files.deleteIfExists(certificateFile);
    writePem(keyFile, "PRIVATE KEY", privateKey.getEncoded());
    writePem(certificateFile, "CERTIFICATE", encodedCertificate);
  }

  private static void writePem(Path file, String type, byte[] content) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling("");
    DurableFiles.createDirectories(directory);
    // A temporary file has mode 0600 from its creation on.
    Path temporaryFile = Files.createTempFile(directory, null, null);
    try (Writer output = Files.newBufferedWriter(temporaryFile, US_ASCII);
        PemWriter writer = new PemWriter(output)) {
      writer.writeObject(new PemObject(type, content));
    }
    DurableFiles.syncFile(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(directory);
  }
}
