package io.epochlog.connector.valkey;

import io.epochlog.client.connector.InvalidOptionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One database of one server. */
record ServerAddress(String host, int port, int database, boolean usesTls) {
  private static final Pattern URL_PATTERN =
      Pattern.compile(
          "(?i)(?:redis|valkey)(s?)://(?:\\[([0-9a-f:.]+)]|([\\w.-]+))(?::(\\d{1,5}))?(?:/(\\d{1,9})?)?");
  private static final int DEFAULT_PORT = 6379;
  private static final int MAX_PORT = 65_535;

  /** The error does not quote {@code url}, which may have a password. */
  static ServerAddress parseUrl(String url) {
    Matcher parts = URL_PATTERN.matcher(url.strip());
    if (!parts.matches()
        || (parts.group(4) != null && Integer.parseInt(parts.group(4)) > MAX_PORT)) {
      throw new InvalidOptionException(
          "url",
          "url: expected redis://HOST[:PORT][/DATABASE], or rediss:// for TLS; credentials belong in user and password_env");
    }
    return new ServerAddress(
        parts.group(2) == null ? parts.group(3) : parts.group(2),
        parts.group(4) == null ? DEFAULT_PORT : Integer.parseInt(parts.group(4)),
        parts.group(5) == null ? 0 : Integer.parseInt(parts.group(5)),
        !parts.group(1).isEmpty());
  }

  @Override
  public String toString() {
    return "%s:%d/%d".formatted(host, port, database);
  }
}
