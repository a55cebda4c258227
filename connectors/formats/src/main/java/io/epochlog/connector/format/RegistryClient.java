package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.epochlog.connector.text.InputException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Fetches or registers one schema through the REST API of Confluent's Schema Registry. */
public final class RegistryClient {
  private static final int SCHEMA_NOT_FOUND = 40403;
  private static final Pattern CONTEXT_PATTERN = Pattern.compile(":\\.[^:]+:");

  /** A registry may not have the topic's subject, not authorize it, or not know the parameter. */
  private static final Set<Integer> SUBJECT_ERROR_STATUSES = Set.of(400, 403, 404, 422);

  private static final int MAX_TOTAL_BYTES = 8 << 20;
  private static final int MAX_REFERENCE_COUNT = 500;

  private final RegistryOptions options;
  private final HttpClient http;
  private final URI url;
  private final Set<String> requestedNames = new HashSet<>();
  private final SequencedMap<String, String> references = new LinkedHashMap<>();
  private long remainingBytes = MAX_TOTAL_BYTES;

  /** Every registry has answered that it has no schema with an id. */
  static final class UnknownIdException extends IOException {
    private static final long serialVersionUID = 1L;
  }

  private RegistryClient(RegistryOptions options, HttpClient http, URI url) {
    this.options = options;
    this.http = http;
    this.url = url;
  }

  /**
   * Asks each URL in turn, and blocks meanwhile.
   *
   * @throws InputException if the schema cannot be parsed
   */
  static WriterSchema fetchSchema(RegistryOptions options, int id, Optional<String> subject)
      throws IOException, GeneralSecurityException, InterruptedException {
    HttpClient http = createHttpClient(options);
    try {
      IOException failure = new UnknownIdException();
      for (URI url : options.urls()) {
        try {
          return new RegistryClient(options, http, url).fetchById(id, subject);
        } catch (UnknownIdException _) {
          // Another instance may be ahead of this one.
        } catch (IOException e) {
          failure = new IOException(url + ": " + e.getMessage(), e);
        }
      }
      throw failure;
    } finally {
      http.shutdownNow();
    }
  }

  /** Registers an Avro schema at the first URL that accepts it, and returns its id. */
  public static int registerSchema(RegistryOptions options, String subject, String schema)
      throws IOException, InterruptedException {
    HttpClient http;
    try {
      http = createHttpClient(options);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load the schema registry's certificates: " + e, e);
    }
    try {
      List<String> failures = new ArrayList<>();
      for (URI url : options.urls()) {
        try {
          return new RegistryClient(options, http, url).postSchema(subject, schema);
        } catch (IOException e) {
          failures.add(url + ": " + e.getMessage());
        }
      }
      throw new IOException(
          "cannot register subject %s at %s".formatted(subject, String.join(", ", failures)));
    } finally {
      http.shutdownNow();
    }
  }

  private static HttpClient createHttpClient(RegistryOptions options)
      throws IOException, GeneralSecurityException {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .followRedirects(HttpClient.Redirect.NEVER)
        .sslContext(options.createTlsContext())
        .build();
  }

  private int postSchema(String subject, String schema) throws IOException, InterruptedException {
    HttpResponse<byte[]> response =
        sendRequest(
            "/subjects/" + encodeName(subject) + "/versions",
            HttpRequest.newBuilder()
                .header("Content-Type", "application/vnd.schemaregistry.v1+json")
                .POST(
                    HttpRequest.BodyPublishers.ofByteArray(
                        JsonMapper.shared().writeValueAsBytes(Map.of("schema", schema)))));
    JsonNode document = parseBody(response);
    if (response.statusCode() != 200 || !document.path("id").isInt()) {
      throw new IOException(
          "HTTP status %d %s"
              .formatted(
                  response.statusCode(),
                  Ascii.truncate(document.path("message").asString(""), 300, "...")));
    }
    return document.path("id").intValue();
  }

  private static JsonNode parseBody(HttpResponse<byte[]> response) {
    try {
      return JsonMapper.shared().readTree(response.body());
    } catch (JacksonException e) {
      return JsonMapper.shared().missingNode();
    }
  }

  /** Each context of a registry has its own ids, and the subject selects the context. */
  private WriterSchema fetchById(int id, Optional<String> subject)
      throws IOException, InterruptedException {
    String path = "/schemas/ids/" + id;
    HttpResponse<byte[]> response =
        sendRequest(path + subject.map(name -> "?subject=" + encodeName(name)).orElse(""));
    if (subject.isPresent() && SUBJECT_ERROR_STATUSES.contains(response.statusCode())) {
      response = sendRequest(path);
    }
    JsonNode document = readWithReferences(response);
    try {
      return WriterSchema.parse(
          document.path("schemaType").stringValue("AVRO"),
          document.path("schema").asString(),
          references);
    } catch (RuntimeException | StackOverflowError e) {
      throw new InputException(
          "cannot parse schema %d of the registry: %s"
              .formatted(id, Ascii.truncate(String.valueOf(e.getMessage()), 300, "...")));
    }
  }

  private JsonNode readWithReferences(HttpResponse<byte[]> response)
      throws IOException, InterruptedException {
    JsonNode document = readDocument(response);
    Matcher context = CONTEXT_PATTERN.matcher(document.path("subject").asString(""));
    String contextPrefix = context.lookingAt() ? context.group() : "";
    for (JsonNode reference : document.path("references")) {
      String name = reference.path("name").asString("");
      if (requestedNames.add(name)) {
        if (requestedNames.size() > MAX_REFERENCE_COUNT) {
          throw new IOException(
              "the schema exceeds the limit of " + MAX_REFERENCE_COUNT + " references");
        }
        String subject = reference.path("subject").asString("");
        // Old records may need a version that has been soft-deleted since.
        JsonNode referenced =
            readWithReferences(
                sendRequest(
                    "/subjects/"
                        + encodeName(subject.startsWith(":.") ? subject : contextPrefix + subject)
                        + "/versions/"
                        + reference.path("version").asInt(-1)
                        + "?deleted=true"));
        references.put(name, referenced.path("schema").asString());
      }
    }
    return document;
  }

  private static String encodeName(String name) {
    return URLEncoder.encode(name, UTF_8).replace("+", "%20");
  }

  private JsonNode readDocument(HttpResponse<byte[]> response) throws IOException {
    remainingBytes -= response.body().length;
    JsonNode document = parseBody(response);
    int status = response.statusCode();
    if (status == 200 && document.path("schema").isString()) {
      return document;
    }
    // Any other 404 may come from a proxy or a wrong URL.
    if (status == 404
        && requestedNames.isEmpty()
        && document.path("error_code").asInt(0) == SCHEMA_NOT_FOUND) {
      throw new UnknownIdException();
    }
    throw new IOException(
        "HTTP status %d without a schema; check %s"
            .formatted(
                status,
                status == 401 || status == 403
                    ? "the credentials"
                    : "the registry and " + RegistryOptions.URL));
  }

  private HttpResponse<byte[]> sendRequest(String path) throws IOException, InterruptedException {
    return sendRequest(path, HttpRequest.newBuilder());
  }

  private HttpResponse<byte[]> sendRequest(String path, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    request
        .uri(URI.create(url + path))
        .header("Accept", "application/vnd.schemaregistry.v1+json, application/json");
    options.findAuthorization().ifPresent(value -> request.header("Authorization", value));
    try {
      // A request's own timeout does not cover the response's body.
      return http.sendAsync(
              request.build(),
              HttpResponse.BodyHandlers.limiting(
                  HttpResponse.BodyHandlers.ofByteArray(), remainingBytes))
          .get(options.timeout().toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new IOException("no response within " + options.timeout().toMillis() + " ms", e);
    } catch (ExecutionException e) {
      throw new IOException(
          e.getCause() instanceof ConnectException
              ? "cannot connect"
              : String.valueOf(e.getCause()),
          e);
    }
  }
}
