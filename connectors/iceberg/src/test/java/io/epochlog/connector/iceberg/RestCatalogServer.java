package io.epochlog.connector.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.requests.CreateNamespaceRequest;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;

/** Serves one table of a catalog over HTTP, with Iceberg's own server-side handlers. */
final class RestCatalogServer implements AutoCloseable {
  /** Runs in place of the next commit, and may run {@code commit}. */
  interface CommitInterceptor {
    Object interceptCommit(Supplier<Object> commit) throws Exception;
  }

  private static final Pattern DATE_PATTERN =
      Pattern.compile("(\"(?:timestamp|last-updated)-ms\":)(\\d+)");

  private final ObjectMapper mapper =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
          .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);
  private final AtomicReference<CommitInterceptor> interceptor =
      new AtomicReference<>(Supplier::get);
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final JdbcCatalog catalog;
  private final TableIdentifier table;
  private final HttpServer server;
  private final AtomicInteger fullLoadCount = new AtomicInteger();
  private volatile String lastAuthorization;
  private volatile long clockOffsetMillis;

  RestCatalogServer(JdbcCatalog catalog, TableIdentifier table) throws IOException {
    this.catalog = catalog;
    this.table = table;
    RESTSerializers.registerAll(mapper);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleExchange);
    server.setExecutor(executor);
    server.start();
  }

  String getUri() {
    return "http://localhost:" + server.getAddress().getPort();
  }

  String getLastAuthorization() {
    return lastAuthorization;
  }

  /** Shifts the dates in all messages, as if the clock of the clients were behind by this much. */
  void setClockOffset(Duration offset) {
    clockOffsetMillis = offset.toMillis();
  }

  /** Returns how often a client has loaded the table with all its snapshots. */
  int getFullLoadCount() {
    return fullLoadCount.get();
  }

  void interceptNextCommit(CommitInterceptor next) {
    interceptor.set(next);
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
    executor.close();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    lastAuthorization = exchange.getRequestHeaders().getFirst("Authorization");
    int status = 200;
    Object response;
    try {
      response = routeRequest(exchange);
    } catch (Exception failure) {
      status =
          switch (failure) {
            case NoSuchTableException _, NoSuchNamespaceException _ -> 404;
            case CommitFailedException _, AlreadyExistsException _ -> 409;
            case IllegalArgumentException _, ValidationException _ -> 400;
            default -> 500;
          };
      response =
          ErrorResponse.builder()
              .responseCode(status)
              .withType(failure.getClass().getSimpleName())
              .withMessage(failure.toString())
              .build();
    }
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange
          .getResponseBody()
          .write(shiftDates(mapper.writeValueAsBytes(response), clockOffsetMillis));
    }
  }

  private static byte[] shiftDates(byte[] json, long offsetMillis) {
    return DATE_PATTERN
        .matcher(new String(json, UTF_8))
        .replaceAll(date -> date.group(1) + (Long.parseLong(date.group(2)) + offsetMillis))
        .getBytes(UTF_8);
  }

  private Object loadTable(boolean omitsSnapshots) {
    fullLoadCount.addAndGet(omitsSnapshots ? 0 : 1);
    return CatalogHandlers.loadTable(
        catalog,
        table,
        omitsSnapshots
            ? RESTCatalogProperties.SnapshotMode.REFS
            : RESTCatalogProperties.SnapshotMode.ALL);
  }

  private Object routeRequest(HttpExchange exchange) throws Exception {
    byte[] body = shiftDates(exchange.getRequestBody().readAllBytes(), -clockOffsetMillis);
    String path = exchange.getRequestURI().getPath();
    return switch (exchange.getRequestMethod() + " " + path.substring(path.lastIndexOf('/') + 1)) {
      case "GET config" -> ConfigResponse.builder().build();
      case "POST namespaces" ->
          CatalogHandlers.createNamespace(
              catalog, mapper.readValue(body, CreateNamespaceRequest.class));
      case "GET lake" -> CatalogHandlers.loadNamespace(catalog, table.namespace());
      case "POST tables" ->
          CatalogHandlers.createTable(
              catalog, table.namespace(), mapper.readValue(body, CreateTableRequest.class));
      case "GET events" ->
          loadTable(String.valueOf(exchange.getRequestURI().getQuery()).contains("snapshots=refs"));
      case "POST events" -> {
        UpdateTableRequest request = mapper.readValue(body, UpdateTableRequest.class);
        yield interceptor
            .getAndSet(Supplier::get)
            .interceptCommit(() -> CatalogHandlers.updateTable(catalog, table, request));
      }
      default -> throw new UnsupportedOperationException(path);
    };
  }
}
