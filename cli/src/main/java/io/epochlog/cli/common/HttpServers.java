package io.epochlog.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;

/** Read-only HTTP servers on the JDK's implementation. */
public final class HttpServers {
  private HttpServers() {}

  /** Starts a server that passes GET requests to {@code handler} and refuses other methods. */
  public static HttpServer startServer(InetSocketAddress address, HttpHandler handler)
      throws IOException {
    // The JDK reads these limits when it creates its first server, and has none by default.
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "256");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "10");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxRspTime", "30");
    HttpServer server = HttpServer.create(address, 0);
    server.setExecutor(
        Executors.newCachedThreadPool(Thread.ofPlatform().name("http-", 0).daemon().factory()));
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (exchange.getRequestMethod().equals("GET")) {
              handler.handle(exchange);
            } else {
              exchange.getResponseHeaders().set("Allow", "GET");
              sendText(exchange, HttpURLConnection.HTTP_BAD_METHOD, "only GET is supported");
            }
          }
        });
    server.start();
    return server;
  }

  /** Sends one line of plain text. */
  public static void sendText(HttpExchange exchange, int statusCode, String line)
      throws IOException {
    sendResponse(exchange, statusCode, "text/plain", (line + "\n").getBytes(UTF_8));
  }

  /** Sends a UTF-8 body that a browser neither caches nor treats as another media type. */
  public static void sendResponse(
      HttpExchange exchange, int statusCode, String mediaType, byte[] body) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", mediaType + "; charset=utf-8");
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    exchange.sendResponseHeaders(statusCode, body.length);
    exchange.getResponseBody().write(body);
  }
}
