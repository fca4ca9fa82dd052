package dev.quorate.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.quorate.server.Json;
import dev.quorate.server.NodeStatus;
import dev.quorate.transaction.FileDescriptorBudget;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@code GET /status}, {@code /health} and {@code /metrics}, once for each connection. */
// A failed write or close concerns only the client.
@SuppressWarnings("FutureReturnValueIgnored")
public final class StatusServer implements AutoCloseable {
  static final int MAX_CONNECTION_COUNT = FileDescriptorBudget.PROCESS.getMaxHttpConnectionCount();

  private static final Logger LOGGER = LoggerFactory.getLogger(StatusServer.class);
  private static final String TEXT = "text/plain; charset=utf-8";
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private final Supplier<NodeStatus> statusSupplier;
  private final Supplier<String> metricsSupplier;
  private final ConnectionLimiter limiter = new ConnectionLimiter(MAX_CONNECTION_COUNT);
  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http"), EpollIoHandler.newFactory());

  public StatusServer(
      InetSocketAddress address,
      Supplier<NodeStatus> statusSupplier,
      Supplier<String> metricsSupplier)
      throws IOException {
    this.statusSupplier = statusSupplier;
    this.metricsSupplier = metricsSupplier;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            // A client may shut down its output after the request.
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    channel.pipeline().addLast(new HttpServerCodec(), new RequestHandler(channel));
                    limiter.addConnection(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen for HTTP on " + address + ": " + bound.cause().getMessage(),
          bound.cause());
    }
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<HttpObject> {
    private final SocketChannel channel;
    private boolean hasRequest;

    RequestHandler(SocketChannel channel) {
      this.channel = channel;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (hasRequest || !(message instanceof HttpRequest request)) {
        return;
      }
      hasRequest = true;
      // The codec would otherwise queue an entry for each pipelined request.
      channel.config().setAutoRead(false);
      limiter.startRequest(channel);
      // The suppliers can block.
      CompletableFuture.supplyAsync(() -> answerRequest(request), Thread::startVirtualThread)
          .exceptionally(failure -> {
            LOGGER.debug("cannot answer an HTTP request", failure);
            return createResponse(HttpResponseStatus.INTERNAL_SERVER_ERROR, TEXT, "no status\n");
          })
          .thenAcceptAsync(this::sendResponse, channel.eventLoop());
    }

    private void sendResponse(FullHttpResponse response) {
      limiter.finishRequest(channel);
      channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (!hasRequest && channel.isInputShutdown()) {
        channel.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOGGER.debug("an HTTP connection failed", cause);
      channel.close();
    }
  }

  private FullHttpResponse answerRequest(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return createResponse(HttpResponseStatus.BAD_REQUEST, TEXT, "malformed request\n");
    }
    if (!request.method().name().matches("GET|HEAD")) {
      FullHttpResponse response =
          createResponse(HttpResponseStatus.METHOD_NOT_ALLOWED, TEXT, "HTTP is read-only\n");
      response.headers().set(HttpHeaderNames.ALLOW, "GET, HEAD");
      return response;
    }
    try {
      return answerPath(String.valueOf(new URI(request.uri()).getPath()));
    } catch (URISyntaxException _) {
      return createResponse(HttpResponseStatus.BAD_REQUEST, TEXT, "malformed URI\n");
    }
  }

  private FullHttpResponse answerPath(String path) {
    return switch (path) {
      case "/status" ->
          createResponse(
              HttpResponseStatus.OK, "application/json", Json.format(statusSupplier.get()) + "\n");
      case "/health" -> {
        NodeStatus status = statusSupplier.get();
        yield status.ready()
            ? createResponse(HttpResponseStatus.OK, TEXT, "ok\n")
            : createResponse(
                HttpResponseStatus.SERVICE_UNAVAILABLE, TEXT, status.waitingReason() + "\n");
      }
      case "/metrics" ->
          createResponse(HttpResponseStatus.OK, PROMETHEUS_TEXT, metricsSupplier.get());
      default ->
          createResponse(
              HttpResponseStatus.NOT_FOUND, TEXT, "the paths are /status, /health and /metrics\n");
    };
  }

  /** The codec omits {@code body} from the response to HEAD. */
  private static FullHttpResponse createResponse(
      HttpResponseStatus status, String contentType, String body) {
    byte[] bytes = body.getBytes(UTF_8);
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(bytes));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length)
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    return response;
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
  }
}
