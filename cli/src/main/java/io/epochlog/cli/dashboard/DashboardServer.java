package io.epochlog.cli.dashboard;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.epochlog.cli.common.HttpServers;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.jobs.common.CommandException;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Serves the page, its assets and the state that it polls. */
public final class DashboardServer implements AutoCloseable {
  private static final String PAGE_DIRECTORY = "io/epochlog/cli/dashboard/";
  private static final String UPLOT_DIRECTORY = "META-INF/resources/webjars/uplot/1.6.30/dist/";
  private static final String STATE_PATH = "/state/";
  private static final String SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  /** Any other name is a DNS rebinding. The port may differ, as behind an SSH tunnel. */
  private static final Pattern HOST_PATTERN =
      Pattern.compile("(localhost|127\\.0\\.0\\.1|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);

  private record Asset(String resourceName, String mediaType) {}

  private static final Map<String, Asset> ASSETS_BY_PATH =
      Map.of(
          "/", new Asset(PAGE_DIRECTORY + "index.html", "text/html"),
          "/dashboard.css", new Asset(PAGE_DIRECTORY + "dashboard.css", "text/css"),
          "/dashboard.js", new Asset(PAGE_DIRECTORY + "dashboard.js", "text/javascript"),
          "/formats.js", new Asset(PAGE_DIRECTORY + "formats.js", "text/javascript"),
          "/plots.js", new Asset(PAGE_DIRECTORY + "plots.js", "text/javascript"),
          "/summary.js", new Asset(PAGE_DIRECTORY + "summary.js", "text/javascript"),
          "/icon.svg", new Asset(PAGE_DIRECTORY + "icon.svg", "image/svg+xml"),
          "/uplot.css", new Asset(UPLOT_DIRECTORY + "uPlot.min.css", "text/css"),
          "/uplot.js", new Asset(UPLOT_DIRECTORY + "uPlot.esm.js", "text/javascript"));

  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("sampler").daemon().factory());
  private final DashboardState state;
  private final HttpServer server;

  /** Binds {@code port} on loopback, and samples the cluster every second. */
  public DashboardServer(AdminClient admin, int port) throws IOException {
    state = new DashboardState(admin);
    try {
      server =
          HttpServers.startServer(
              new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), this::handleRequest);
    } catch (BindException | IllegalArgumentException e) {
      throw new CommandException(
          "cannot bind port %s: %s; pass another --port".formatted(port, e.getMessage()), e);
    }
    sampler.scheduleWithFixedDelay(state::sampleCluster, 0, 1, TimeUnit.SECONDS);
  }

  /** Returns the address of the page. */
  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
  }

  @Override
  public void close() {
    sampler.shutdownNow();
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String host = exchange.getRequestHeaders().getFirst("Host");
    String path = exchange.getRequestURI().getPath();
    Asset asset = ASSETS_BY_PATH.get(path);
    exchange.getResponseHeaders().set("Content-Security-Policy", SECURITY_POLICY);
    exchange.getResponseHeaders().set("Cross-Origin-Resource-Policy", "same-origin");
    if (host == null || !HOST_PATTERN.matcher(host).matches()) {
      HttpServers.sendText(
          exchange, HTTP_FORBIDDEN, "the Host header must be localhost, 127.0.0.1 or [::1]");
    } else if (asset != null) {
      HttpServers.sendResponse(
          exchange,
          HTTP_OK,
          asset.mediaType(),
          Resources.toByteArray(Resources.getResource(asset.resourceName())));
    } else if (path.startsWith(STATE_PATH)) {
      HttpServers.sendResponse(
          exchange,
          HTTP_OK,
          "application/json",
          state.formatState(path.substring(STATE_PATH.length())).getBytes(UTF_8));
    } else {
      HttpServers.sendText(exchange, HTTP_NOT_FOUND, "the dashboard is at /");
    }
  }
}
