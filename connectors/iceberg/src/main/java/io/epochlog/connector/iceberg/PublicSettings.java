package io.epochlog.connector.iceberg;

import java.util.Set;
import java.util.regex.Pattern;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.postgresql.PGProperty;

/**
 * Recognizes the catalog properties that hold no secret. Each object store and catalog adds keys of
 * its own, so every other property counts as a secret.
 */
final class PublicSettings {
  private static final Pattern BOOLEAN_PATTERN = Pattern.compile("(?i)true|false");

  /** The last word of a key says what its value is. */
  private static final Pattern PUBLIC_KEY_PATTERN =
      Pattern.compile(
          "(?i)(.*[._-])?(impl|factory|provider|type|mode|version|level|region|endpoint|uri|url|host"
              + "|port|path|dir|location|warehouse|prefix|name|user|username|arn|acl|scopes?"
              + "|audience|resource|clients|threads|connections|retries|size|bytes|count|threshold"
              + "|timeout|ms|sec|seconds|cache|synchronous|storage-class|retryable_status_codes"
              + "|(access-key|account|catalog|client|project|tenant)-id|access-delegation"
              + "|user-project|polaris-realm)");

  /** The user chooses the rest of such a key, so its last word says nothing. */
  private static final Pattern FREE_FORM_KEY_PATTERN =
      Pattern.compile(
          "(?i)^header\\.(?!(x-iceberg-access-delegation|x-goog-user-project|polaris-realm)$)"
              + "|sas-token\\.|connection-string\\.");

  private static final Set<PGProperty> POSTGRES_SECRETS =
      Set.of(PGProperty.PASSWORD, PGProperty.SSL_PASSWORD);

  /**
   * A password may hold any character, so no delimiter before the "@" ends the search. Only a path
   * without a colon may have an "@", and an HTTP URL spells even that as %40.
   */
  private static final Pattern USER_INFO_PATTERN =
      Pattern.compile(
          "(?is)//.*:.*@|//[^/]*@|https?://.*@|^(?!file:/|hdfs:/|arn:)[^/:]+:(?!//).*@");

  private static final Pattern AZURE_CONTAINER_PATTERN =
      Pattern.compile("^(abfss?|wasbs?)://[^/:@]*@");

  private static final Pattern PARAMETER_PATTERN = Pattern.compile("[?&;]([^?&;=]+)=([^?&;]*)");

  private PublicSettings() {}

  /** Returns whether the property may be stored, if {@link #hasCredentials} is false too. */
  static boolean isPublicProperty(String key, String value) {
    PGProperty property =
        key.startsWith(JdbcCatalog.PROPERTY_PREFIX)
            ? PGProperty.forName(key.substring(JdbcCatalog.PROPERTY_PREFIX.length()))
            : null;
    if (property != null) {
      return !POSTGRES_SECRETS.contains(property);
    }
    return BOOLEAN_PATTERN.matcher(value).matches()
        || (PUBLIC_KEY_PATTERN.matcher(key).matches()
            && !FREE_FORM_KEY_PATTERN.matcher(key).find());
  }

  /** Returns whether a URI in {@code value} has user information or a non-public parameter. */
  static boolean hasCredentials(String value) {
    String prefix = value.startsWith("jdbc:") ? JdbcCatalog.PROPERTY_PREFIX : "";
    return hasUserInfo(value)
        || PARAMETER_PATTERN
            .matcher(value)
            .results()
            .anyMatch(match -> !isPublicProperty(prefix + match.group(1), match.group(2)));
  }

  private static boolean hasUserInfo(String value) {
    if (value.startsWith("jdbc:")) {
      // A parameter may name a user@server. Oracle's URLs have USER/PASSWORD before the "@".
      return !value.startsWith(Catalogs.SQLITE_PREFIX)
          && PARAMETER_PATTERN.matcher(value).replaceAll("?$1").contains("@");
    }
    return USER_INFO_PATTERN
        .matcher(AZURE_CONTAINER_PATTERN.matcher(value).replaceFirst("$1://"))
        .find();
  }
}
