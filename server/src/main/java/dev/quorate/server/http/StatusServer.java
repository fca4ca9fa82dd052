package dev.quorate.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.quorate.server.Json;
import dev.quorate.server.NodeStatus;
import dev.quorate.transaction.FileDescriptorBudget;
import java.io.IOException;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.function.Supplier;

/** Serves {@code GET /status}, {@code /health} and {@code /metrics}. */
public final class StatusServer implements AutoCloseable {
  static final int MAX_CONNECTION_COUNT = FileDescriptorBudget.PROCESS.getMaxHttpConnectionCount();

  private static final int REQUEST_TIMEOUT_SECONDS = 10;
  private static final String TEXT = "text/plain; charset=utf-8";
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  // The port has no authentication, and by default the JDK lets idle or unfinished requests take
  // the file descriptors that the log needs. It reads these limits once, from system properties.
  static {
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTION_COUNT));
    System.setProperty("sun.net.httpserver.maxReqTime", Integer.toString(REQUEST_TIMEOUT_SECONDS));
  }

  private final Supplier<NodeStatus> statusSupplier;
  private final Supplier<String> metricsSupplier;
  private final HttpServer server;

  public StatusServer(
      InetSocketAddress address,
      Supplier<NodeStatus> statusSupplier,
      Supplier<String> metricsSupplier)
      throws IOException {
    this.statusSupplier = statusSupplier;
    this.metricsSupplier = metricsSupplier;
    try {
      server = HttpServer.create(address, MAX_CONNECTION_COUNT, "/", this::handleRequest);
    } catch (BindException e) {
      throw new IOException("cannot listen for HTTP on " + address + ": " + e.getMessage(), e);
    }
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (!exchange.getRequestMethod().matches("GET|HEAD")) {
        exchange.getResponseHeaders().set("Allow", "GET, HEAD");
        sendResponse(exchange, HttpURLConnection.HTTP_BAD_METHOD, TEXT, "HTTP is read-only\n");
        return;
      }
      switch (exchange.getRequestURI().getPath()) {
        case "/status" -> {
          String json = Json.format(statusSupplier.get());
          sendResponse(exchange, HttpURLConnection.HTTP_OK, "application/json", json + "\n");
        }
        case "/health" -> {
          NodeStatus status = statusSupplier.get();
          int code =
              status.ready() ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE;
          sendResponse(
              exchange, code, TEXT, (status.ready() ? "ok" : status.waitingReason()) + "\n");
        }
        case "/metrics" ->
            sendResponse(
                exchange, HttpURLConnection.HTTP_OK, PROMETHEUS_TEXT, metricsSupplier.get());
        default ->
            sendResponse(
                exchange,
                HttpURLConnection.HTTP_NOT_FOUND,
                TEXT,
                "the paths are /status, /health and /metrics\n");
      }
    }
  }

  private static void sendResponse(HttpExchange exchange, int code, String contentType, String body)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(code, -1);
    } else {
      byte[] bytes = body.getBytes(UTF_8);
      exchange.sendResponseHeaders(code, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
