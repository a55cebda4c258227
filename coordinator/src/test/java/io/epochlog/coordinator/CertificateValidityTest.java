package io.epochlog.coordinator;

import static io.epochlog.testing.ExpectedFailure.assertFailsWith;

import io.epochlog.rpc.config.TlsFiles;
import io.epochlog.rpc.tls.CertificateAuthority;
import io.epochlog.rpc.tls.Credentials;
import io.epochlog.rpc.tls.Role;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.Set;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Certificates that start a day from now, or have ended, stand for a clock that is wrong. */
class CertificateValidityTest {
  private static final X500Principal AUTHORITY = new X500Principal("CN=authority,O=test");
  private static final X500Principal NODE =
      new X500Principal("CN=coordinator-0,OU=coordinator,O=test");
  private static final int VALID_START_DAYS = -1;

  @TempDir private Path directory;
  private KeyPair authorityKeys;
  private KeyPair nodeKeys;

  @BeforeEach
  void generateKeys() throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    authorityKeys = generator.generateKeyPair();
    nodeKeys = generator.generateKeyPair();
  }

  @ParameterizedTest
  @CsvSource({"1, NotBefore", "-20, NotAfter"})
  void startsWhileItsClockIsOutsideTheValidityOfItsCertificate(int startDays, String symptom)
      throws Exception {
    TlsFiles files = writeFiles(startDays);

    assertFailsWith(symptom, () -> Credentials.readFiles(files, "test"));
  }

  /** Each handshake of a running node depends on these two checks. */
  @ParameterizedTest
  @CsvSource({"1", "-20"})
  void connectsWhileItsClockIsOutsideTheValidityOfTheCertificates(int startDays) throws Exception {
    X509TrustManager trust =
        Credentials.readFiles(writeFiles(VALID_START_DAYS), "test")
            .createTrustManager(Set.of(Role.COORDINATOR));
    X509Certificate[] valid = {issueCertificate(NODE, nodeKeys, VALID_START_DAYS)};
    trust.checkServerTrusted(valid, "UNKNOWN");
    trust.checkClientTrusted(valid, "UNKNOWN");
    X509Certificate[] invalid = {issueCertificate(NODE, nodeKeys, startDays)};

    assertFailsWith("validity check failed", () -> trust.checkServerTrusted(invalid, "UNKNOWN"));
    assertFailsWith("validity check failed", () -> trust.checkClientTrusted(invalid, "UNKNOWN"));
  }

  @Test
  void issuesCertificatesThatAClockAtTheUnixEpochAccepts() throws Exception {
    TlsFiles files =
        CertificateAuthority.openOrCreate(directory, "test")
            .issueCredentials(directory, "coordinator-0", Role.COORDINATOR);
    Credentials credentials = Credentials.readFiles(files, "test");

    credentials.getCertificateChain().getFirst().checkValidity(Date.from(Instant.EPOCH));
    credentials
        .createTrustManager(Set.of())
        .getAcceptedIssuers()[0]
        .checkValidity(Date.from(Instant.EPOCH));
  }

  private TlsFiles writeFiles(int startDays) throws Exception {
    TlsFiles files = CertificateAuthority.locateCredentials(directory, "coordinator-0");
    Files.write(files.certificateFile(), issueCertificate(NODE, nodeKeys, startDays).getEncoded());
    Files.write(
        files.authorityFile(),
        issueCertificate(AUTHORITY, authorityKeys, VALID_START_DAYS).getEncoded());
    Files.write(files.keyFile(), Base64.getEncoder().encode(nodeKeys.getPrivate().getEncoded()));
    return files;
  }

  /** Issues a certificate for the ten days that start {@code startDays} from now. */
  private X509Certificate issueCertificate(X500Principal subject, KeyPair keys, int startDays)
      throws Exception {
    Instant start = Instant.now().plus(Duration.ofDays(startDays));
    return new JcaX509CertificateConverter()
        .getCertificate(
            new JcaX509v3CertificateBuilder(
                    AUTHORITY,
                    BigInteger.ONE,
                    Date.from(start),
                    Date.from(start.plus(Duration.ofDays(10))),
                    subject,
                    keys.getPublic())
                .addExtension(
                    Extension.basicConstraints,
                    true,
                    new BasicConstraints(subject.equals(AUTHORITY)))
                .build(
                    new JcaContentSignerBuilder("SHA256withECDSA")
                        .build(authorityKeys.getPrivate())));
  }
}
