package io.epochlog.coordinator;

import static io.epochlog.testing.ExpectedFailure.assertFailsWith;

import io.epochlog.rpc.config.TlsFiles;
import io.epochlog.rpc.tls.CertificateAuthority;
import io.epochlog.rpc.tls.Credentials;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateValidityTest {
  /** The certificate is from an authority whose clock is two days ahead of this node's. */
  @Test
  void startsWhileItsClockIsBeforeTheValidityOfItsCertificate(@TempDir Path directory)
      throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    X500Principal subject = new X500Principal("CN=coordinator-0,OU=coordinator,O=test");
    Instant start = Instant.now().plus(Duration.ofDays(1));
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                subject,
                BigInteger.ONE,
                Date.from(start),
                Date.from(start.plus(Duration.ofDays(3650))),
                subject,
                keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
            .getEncoded();
    TlsFiles files = CertificateAuthority.locateCredentials(directory, "coordinator-0");
    Files.write(files.certificateFile(), certificate);
    Files.write(files.authorityFile(), certificate);
    Files.write(files.keyFile(), Base64.getEncoder().encode(keys.getPrivate().getEncoded()));

    assertFailsWith("NotBefore", () -> Credentials.readFiles(files, "test"));
  }
}
