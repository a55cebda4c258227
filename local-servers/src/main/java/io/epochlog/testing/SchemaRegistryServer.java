package io.epochlog.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A part of Confluent's Schema Registry API, written from its documentation, with faults. */
public final class SchemaRegistryServer implements AutoCloseable {
  private final HttpServer server;
  private final Map<String, byte[]> documentsByPath = new ConcurrentHashMap<>();
  private final Map<String, Integer> postedIds = new ConcurrentHashMap<>();
  private final AtomicInteger lastId = new AtomicInteger();
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile @Nullable String requiredAuthorization;
  private volatile Fault fault = Fault.NONE;

  /** How the server fails. */
  public enum Fault {
    NONE,
    UNAVAILABLE,
    /** A 404 without the API's error code, as from a proxy. */
    NOT_ROUTED,
    DISCONNECT,
    /** The response stops after its headers. */
    STALL
  }

  /**
   * Starts a server on loopback, with TLS and required client certificates if {@code tls} is set.
   */
  public SchemaRegistryServer(@Nullable SSLContext tls) throws IOException {
    this(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tls);
  }

  /** Starts a server that listens on {@code address}. */
  public SchemaRegistryServer(InetSocketAddress address, @Nullable SSLContext tls)
      throws IOException {
    server = tls == null ? HttpServer.create(address, 0) : HttpsServer.create(address, 0);
    if (server instanceof HttpsServer secure) {
      secure.setHttpsConfigurator(
          new HttpsConfigurator(tls) {
            @Override
            public void configure(HttpsParameters connection) {
              SSLParameters parameters = getSSLContext().getDefaultSSLParameters();
              parameters.setNeedClientAuth(true);
              connection.setSSLParameters(parameters);
            }
          });
    }
    server.createContext("/", this::handleRequest);
    server.start();
  }

  /** Returns {@code payload} after the wire format's header. */
  public static byte[] addHeader(int schemaId, byte[] payload) {
    return ByteBuffer.allocate(5 + payload.length)
        .put((byte) 0)
        .putInt(schemaId)
        .put(payload)
        .array();
  }

  /** Returns the URL of the API's root. */
  public String getUrl() {
    return (server instanceof HttpsServer ? "https" : "http")
        + "://localhost:"
        + server.getAddress().getPort();
  }

  /**
   * Registers version 1 of {@code subject}, and returns its id. References are named by subject.
   */
  public int registerSchema(String subject, String schemaType, String text, String... references) {
    ObjectNode document = JsonMapper.shared().createObjectNode().put("schema", text);
    if (!schemaType.equals("AVRO")) {
      document.put("schemaType", schemaType);
    }
    for (String name : references) {
      document
          .withArrayProperty("references")
          .addObject()
          .put("name", name)
          .put("subject", name)
          .put("version", 1);
    }
    int id = lastId.incrementAndGet();
    byte[] json = JsonMapper.shared().writeValueAsBytes(document);
    documentsByPath.put("/schemas/ids/" + id, json);
    documentsByPath.put("/subjects/" + subject.replace("/", "%2F") + "/versions/1", json);
    return id;
  }

  /**
   * Registers an Avro schema and its one reference in the context of {@code qualifiedSubject}, such
   * as {@code :.team:events-value}. Only a request that names the subject finds that {@code id}.
   */
  public void registerInContext(
      String qualifiedSubject, int id, String text, String referenceName, String referenceText) {
    int subjectStart = qualifiedSubject.lastIndexOf(':') + 1;
    ObjectNode document =
        JsonMapper.shared().createObjectNode().put("schema", text).put("subject", qualifiedSubject);
    document
        .withArrayProperty("references")
        .addObject()
        .put("name", referenceName)
        .put("subject", referenceName)
        .put("version", 1);
    documentsByPath.put(
        "/schemas/ids/" + id + "?subject=" + qualifiedSubject.substring(subjectStart),
        JsonMapper.shared().writeValueAsBytes(document));
    String context = qualifiedSubject.substring(0, subjectStart).replace(":", "%3A");
    documentsByPath.put(
        "/subjects/" + context + referenceName + "/versions/1",
        JsonMapper.shared().writeValueAsBytes(Map.of("schema", referenceText)));
  }

  /** Makes the server refuse requests whose Authorization header is not {@code value}. */
  public void requireAuthorization(String value) {
    requiredAuthorization = value;
  }

  public void setFault(Fault newFault) {
    fault = newFault;
  }

  /** Returns the number of requests so far. */
  public int getRequestCount() {
    return requestCount.get();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    requestCount.incrementAndGet();
    switch (fault) {
      case NONE -> sendDocument(exchange);
      case UNAVAILABLE -> sendResponse(exchange, 503, "<html>unavailable</html>".getBytes(UTF_8));
      case NOT_ROUTED -> sendError(exchange, 404, 404);
      case DISCONNECT -> exchange.close();
      case STALL -> exchange.sendResponseHeaders(200, 0);
    }
  }

  private void sendDocument(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getRawPath();
    byte[] document =
        documentsByPath.getOrDefault(
            exchange.getRequestURI().toString(), documentsByPath.get(path));
    if (!Objects.equals(
        requiredAuthorization, exchange.getRequestHeaders().getFirst("Authorization"))) {
      sendError(exchange, 401, 401);
    } else if (exchange.getRequestMethod().equals("POST")) {
      String subject = path.replaceAll("^/subjects/|/versions$", "");
      String text =
          JsonMapper.shared().readTree(exchange.getRequestBody()).path("schema").asString();
      int id =
          postedIds.computeIfAbsent(subject + text, _ -> registerSchema(subject, "AVRO", text));
      sendResponse(exchange, 200, JsonMapper.shared().writeValueAsBytes(Map.of("id", id)));
    } else if (document == null) {
      sendError(exchange, 404, path.startsWith("/schemas/ids/") ? 40403 : 40401);
    } else {
      sendResponse(exchange, 200, document);
    }
  }

  private static void sendError(HttpExchange exchange, int status, int errorCode)
      throws IOException {
    sendResponse(exchange, status, ("{\"error_code\":" + errorCode + "}").getBytes(UTF_8));
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
