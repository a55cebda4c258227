package io.epochlog.cli.metrics;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.google.common.base.Suppliers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.epochlog.cli.common.HttpServers;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.proto.NodeStatus;
import io.prometheus.metrics.exporter.httpserver.MetricsHandler;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.function.Supplier;

/** Serves {@code /metrics}, {@code /healthz} and {@code /readyz} for one node. */
public final class MonitoringServer implements AutoCloseable {
  private final MonitoredNode node;

  /** Created at the first scrape, so that loading its classes does not delay a node's start. */
  private final Supplier<HttpHandler> metricsHandler =
      Suppliers.memoize(this::createMetricsHandler);

  private final HttpServer server;

  /** Binds {@code address} and starts serving. */
  public MonitoringServer(InetSocketAddress address, MonitoredNode node) throws IOException {
    this.node = node;
    try {
      server = HttpServers.startServer(address, this::handleRequest);
    } catch (BindException e) {
      throw new CommandException(
          "cannot bind http_address %s:%s: %s; stop the process that uses it, or change it in node.yaml"
              .formatted(address.getHostString(), address.getPort(), e.getMessage()),
          e);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private HttpHandler createMetricsHandler() {
    PrometheusRegistry registry = new PrometheusRegistry();
    JvmMetrics.builder().register(registry);
    registry.register(new NodeCollector(node));
    return new MetricsHandler(registry);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    switch (exchange.getRequestURI().getPath()) {
      case "/metrics" -> metricsHandler.get().handle(exchange);
      case "/healthz" -> sendProblem(exchange, node.findStatus().map(_ -> ""));
      case "/readyz" -> sendProblem(exchange, node.findStatus().map(NodeStatus::getError));
      default ->
          HttpServers.sendText(exchange, HTTP_NOT_FOUND, "expected /metrics, /healthz or /readyz");
    }
  }

  private static void sendProblem(HttpExchange exchange, Optional<String> answer)
      throws IOException {
    String problem =
        answer.orElse(
            "the event loop has not answered within "
                + MonitoredNode.QUERY_TIMEOUT.toSeconds()
                + " s");
    HttpServers.sendText(
        exchange,
        problem.isEmpty() ? HTTP_OK : HTTP_UNAVAILABLE,
        problem.isEmpty() ? "ok" : problem);
  }
}
