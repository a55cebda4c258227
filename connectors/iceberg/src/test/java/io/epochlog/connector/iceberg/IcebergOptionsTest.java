package io.epochlog.connector.iceberg;

import static io.epochlog.connector.iceberg.TableFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Parses options. No test opens a connection. */
class IcebergOptionsTest {
  private static final ConnectorOptions OPTIONS =
      ConnectorOptions.create("iceberg", Path.of("/jobs"))
          .withOption("uri", "jdbc:sqlite:catalog.db")
          .withOption("warehouse", "warehouse")
          .withOption("table", "lake.events");

  @ParameterizedTest
  @CsvSource({
    "properties.gcp.auth.credentials-json, hunter2",
    "properties.header.X-Session-Id, hunter2",
    "properties.header.X-Auth-User, hunter2",
    "properties.adls.sas-token.region, hunter2",
    "properties.client.credentials-provider.secretAccessKey, hunter2",
    "properties.jdbc.sslpassword, hunter2",
    "properties.vendor.passphrase, hunter2",
    "properties.s3.endpoint, https://localhost/?sig=hunter2",
    "properties.oauth2-server-uri, https://hunter2@localhost/",
    "warehouse, abfss://lake@localhost/tables?sv=1&sig=hunter2",
    "warehouse, s3a://loader:hunter2/K7@lake/warehouse",
    "warehouse, s3a://domain/loader:hunter2@lake/warehouse",
    "warehouse, abfss://loader:a/hunter2@localhost/tables",
    "uri, http://loader:hunter2/K7@localhost:8181/catalog",
    "uri, https://hunter2/K7@localhost/catalog",
    "uri, jdbc:postgresql://loader:a/b?hunter2@localhost/lake",
    "properties.s3.endpoint, http://loader:a/hunter2@localhost",
    "properties.http-client.proxy-endpoint, loader:hunter2@localhost:3128",
    "properties.s3.endpoint, loader:a:hunter2@localhost:9000",
    "properties.s3.endpoint, loader:/hunter2@localhost:9000",
    "uri, https://localhost/?api_key=hunter2",
    "uri, jdbc:sqlite:catalog.db?key=hunter2",
    "uri, jdbc:oracle:thin:loader/hunter2@localhost"
  })
  void refusesValueThatIsNotKnownToBePublic(String key, String value) {
    assertThatThrownBy(() -> IcebergOptions.parse(OPTIONS.withOption(key, value)))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContaining("secrets_env")
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @CsvSource({
    "properties.io-impl, org.apache.iceberg.aws.s3.S3FileIO",
    "properties.s3.endpoint, http://localhost:9000",
    "properties.s3.path-style-access, true",
    "properties.s3.access-key-id, loader",
    "properties.client.region, eu-west-1",
    "properties.rest.client.socket-timeout-ms, 1000",
    "properties.gcp.auth.credentials-path, /etc/key.json",
    "properties.header.X-Iceberg-Access-Delegation, vended-credentials",
    "properties.scope, PRINCIPAL_ROLE:ALL",
    "properties.clients, 1",
    "properties.jdbc.schema-version, V1",
    "properties.jdbc.user, loader@server",
    "properties.jdbc.sslrootcert, /etc/authority.crt",
    "warehouse, abfss://lake@localhost/tables",
    "warehouse, s3://lake/a@b/tables",
    "warehouse, file:///home/a@b/tables",
    "properties.client.assume-role.arn, arn:aws:iam::1:role/a@b",
    "uri, jdbc:postgresql://localhost/lake?sslmode=require&currentSchema=a&user=loader@server",
    "uri, jdbc:sqlite:/home/a@b/catalog.db?journal_mode=WAL&busy_timeout=5000"
  })
  void acceptsPublicSetting(String key, String value) {
    assertThat(IcebergOptions.parse(OPTIONS.withOption(key, value)).properties())
        .containsValue(value);
  }

  @Test
  void keepsUnknownPropertyOfStoredJob() {
    ConnectorOptions stored =
        new ConnectorOptions(OPTIONS.withOption("properties.vendor.tier", "gold").toSpec());
    assertThat(IcebergOptions.parse(stored).properties()).containsEntry("vendor.tier", "gold");
  }

  @ParameterizedTest
  @CsvSource({
    "jdbc:sqlite:catalog.db, jdbc:sqlite:file:/jobs/a/../catalog.db?busy_timeout=1, true",
    "jdbc:sqlite:catalog.db, jdbc:sqlite:other.db, false",
    "jdbc:postgresql://localhost/a, jdbc:postgresql://127.0.0.1:5432/a?sslmode=disable, true",
    "jdbc:postgresql://localhost/a, jdbc:postgresql://localhost/b, false",
    "http://localhost/api/, http://127.0.0.1:80/api, true",
    "http://localhost:1, http://localhost:2, false"
  })
  void identifiesTableInAnySpellingOfItsCatalog(String uri, String otherUri, boolean isSame) {
    ConnectorOptions options = OPTIONS.withOption("uri", uri);
    Set<String> targets = identifyTargets(options);
    assertThat(Collections.disjoint(targets, identifyTargets(OPTIONS.withOption("uri", otherUri))))
        .isEqualTo(!isSame);
    assertThat(identifyTargets(options.withOption("table", "lake.other")))
        .doesNotContainAnyElementsOf(targets);
  }

  private static Set<String> identifyTargets(ConnectorOptions options) {
    return new IcebergSinkFactory().identifyTargets(options, SCHEMA);
  }
}
