package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SecretVariable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Where the schema registry is, and how to authenticate to it. */
public record RegistryOptions(
    List<URI> urls,
    @Nullable String user,
    @Nullable SecretVariable password,
    @Nullable SecretVariable token,
    @Nullable Path authorityFile,
    @Nullable Path keystoreFile,
    @Nullable SecretVariable keystorePassword,
    Duration timeout) {
  static final String URL = "schema_registry.url";
  private static final String USER = "schema_registry.user";
  private static final String PASSWORD = "secrets_env.schema_registry_password";

  /** Returns nothing if the options name no registry. */
  public static Optional<RegistryOptions> parse(ConnectorOptions options) {
    RegistryOptions parsed =
        new RegistryOptions(
            options.getList(URL).stream()
                .flatMap(Pattern.compile(",")::splitAsStream)
                .map(RegistryOptions::parseUrl)
                .toList(),
            options.findString(USER).orElse(null),
            options.findSecretVariable(PASSWORD).orElse(null),
            options.findSecretVariable("secrets_env.schema_registry_token").orElse(null),
            findPath(options, "schema_registry.ca_file"),
            findPath(options, "schema_registry.keystore_file"),
            options
                .findSecretVariable("secrets_env.schema_registry_keystore_password")
                .orElse(null),
            options.getDuration("timeout", Duration.ofSeconds(10)));
    if ((parsed.user == null) != (parsed.password == null)
        || (parsed.user != null && (parsed.token != null || parsed.user.contains(":")))) {
      throw new InvalidOptionException(
          USER, "set both %s, without a colon, and %s, or only a token".formatted(USER, PASSWORD));
    }
    return parsed.urls.isEmpty() ? Optional.empty() : Optional.of(parsed);
  }

  /** Returns the value of the Authorization header, if one is configured. */
  Optional<String> findAuthorization() throws IOException {
    if (password != null) {
      return Optional.of(
          "Basic "
              + Base64.getEncoder()
                  .encodeToString((user + ":" + readSecret(password)).getBytes(UTF_8)));
    }
    if (token == null) {
      return Optional.empty();
    }
    String value = readSecret(token).strip();
    if (!value.matches("\\p{Graph}+")) {
      // The HTTP client's own error would quote it.
      throw new IOException(token + " holds a character that no token has");
    }
    return Optional.of("Bearer " + value);
  }

  /** Reads the files anew, so that a renewed certificate takes effect without a restart. */
  SSLContext createTlsContext() throws IOException, GeneralSecurityException {
    KeyStore authorities = null;
    if (authorityFile != null) {
      authorities = KeyStore.getInstance("PKCS12");
      authorities.load(null, null);
      try (InputStream input = Files.newInputStream(authorityFile)) {
        for (Certificate certificate :
            CertificateFactory.getInstance("X.509").generateCertificates(input)) {
          authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
        }
      }
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    KeyManager[] identities = null;
    if (keystoreFile != null) {
      char[] secret = (keystorePassword == null ? "" : readSecret(keystorePassword)).toCharArray();
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(KeyStore.getInstance(keystoreFile.toRealPath().toFile(), secret), secret);
      identities = keys.getKeyManagers();
    }
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(identities, trust.getTrustManagers(), null);
    return context;
  }

  private static String readSecret(SecretVariable variable) throws IOException {
    return variable.findValue().orElseThrow(() -> new IOException(variable.describeMissingValue()));
  }

  private static @Nullable Path findPath(ConnectorOptions options, String key) {
    return options.findString(key).isPresent() ? options.getPath(key) : null;
  }

  /** The error does not quote {@code text}, which may hold a password. */
  private static URI parseUrl(String text) {
    try {
      URI url = new URI(text.strip().replaceFirst("/+$", ""));
      if (text.strip().matches("(?i)https?://[^@?#]+") && url.getHost() != null) {
        return url;
      }
    } catch (URISyntaxException _) {
      // It is reported below.
    }
    throw new InvalidOptionException(
        URL,
        "%s: expected an http or https URL without credentials or a query; for credentials, set %s and %s"
            .formatted(URL, USER, PASSWORD));
  }
}
