package dev.quorate.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.pgwire.HandshakeListener.Authentication;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a connection from its first byte to AuthenticationOk, then hands it to a session. */
// A failed write closes the channel, which is all the handling that it needs.
@SuppressWarnings("FutureReturnValueIgnored")
public final class HandshakeHandler extends ByteToMessageDecoder {
  private static final int CANCEL_REQUEST_CODE = 80877102;
  private static final int SSL_REQUEST_CODE = 80877103;
  private static final int GSS_REQUEST_CODE = 80877104;
  private static final int PROTOCOL_MAJOR_VERSION = 3;
  private static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;
  private static final int NO_INITIAL_RESPONSE = -1;
  private static final int TIMEOUT_SECONDS = 60;
  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  private enum State {
    STARTUP,
    LOOKING_UP_USER,
    CLIENT_FIRST,
    CLIENT_FINAL,
    CLOSING
  }

  private final @Nullable ServerTls tls;
  private final boolean requiresTls;
  private final HandshakeGate gate;
  private final HandshakeListener listener;
  private final Map<String, String> parameters = new LinkedHashMap<>();
  private State state = State.STARTUP;
  private boolean isSslRequested;
  private boolean isGssRequested;
  private @Nullable ScramExchange exchange;
  private @Nullable String mechanism;
  private @Nullable Future<?> timeout;

  /**
   * @param tls null to decline requests for TLS
   * @param requiresTls whether a client whose address is not a loopback one needs TLS to log in. A
   *     cancel request never does, because most drivers send it unencrypted.
   * @param limiter that of the connection's event loop
   */
  public HandshakeHandler(
      @Nullable ServerTls tls,
      boolean requiresTls,
      HandshakeLimiter limiter,
      HandshakeListener listener) {
    this.tls = tls;
    this.requiresTls = requiresTls;
    this.listener = listener;
    gate = new HandshakeGate(limiter, listener, () -> state != State.LOOKING_UP_USER);
  }

  static boolean isCancelRequest(ByteBuf input) {
    return isPacket(input, 4 * Integer.BYTES, CANCEL_REQUEST_CODE);
  }

  static boolean isTlsRequest(ByteBuf input) {
    return isPacket(input, 2 * Integer.BYTES, SSL_REQUEST_CODE);
  }

  private static boolean isPacket(ByteBuf input, int length, int code) {
    return input.readableBytes() == length
        && input.getInt(input.readerIndex()) == length
        && input.getInt(input.readerIndex() + Integer.BYTES) == code;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addBefore(context.name(), null, gate);
    timeout = context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    gate.releasePermit(context.channel());
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A reset connection or a failed TLS handshake leaves no way to send an error.
    context.close();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    try {
      switch (state) {
        case STARTUP -> readStartupPacket(context, input);
        case CLIENT_FIRST, CLIENT_FINAL -> readSaslMessage(context, input);
        case LOOKING_UP_USER -> {
          if (input.readableBytes() > MAX_BUFFERED_BYTES) {
            throw ProtocolException.createViolation("too much data before authentication");
          }
        }
        case CLOSING -> input.skipBytes(input.readableBytes());
      }
    } catch (ProtocolException error) {
      refuseConnection(context, error);
    } catch (IndexOutOfBoundsException truncated) {
      refuseConnection(
          context, ProtocolException.createViolation("insufficient data left in message"));
    }
  }

  /** Returns the body of the message whose length is at {@code offset}, or null if incomplete. */
  private static @Nullable ByteBuf readBody(ByteBuf input, int offset) {
    if (input.readableBytes() < offset + Integer.BYTES) {
      return null;
    }
    int length = input.getInt(input.readerIndex() + offset);
    FrontendDecoder.checkLength(length, FrontendDecoder.MAX_CONTROL_MESSAGE_BYTES);
    if (input.readableBytes() < offset + length) {
      return null;
    }
    return input.skipBytes(offset + Integer.BYTES).readSlice(length - Integer.BYTES);
  }

  private void readStartupPacket(ChannelHandlerContext context, ByteBuf input) {
    ByteBuf body = readBody(input, 0);
    if (body == null) {
      return;
    }
    int code = body.readInt();
    if (code == SSL_REQUEST_CODE && !isSslRequested) {
      if (input.isReadable()) {
        throw ProtocolException.createViolation("received unencrypted data after SSL request");
      }
      isSslRequested = true;
      context.writeAndFlush(context.alloc().buffer(1).writeByte(tls == null ? 'N' : 'S'));
      if (tls != null) {
        context.pipeline().addBefore(context.name(), null, tls.createHandler(context.alloc()));
      }
    } else if (code == GSS_REQUEST_CODE && !isGssRequested) {
      isGssRequested = true;
      context.writeAndFlush(context.alloc().buffer(1).writeByte('N'));
    } else if (code == CANCEL_REQUEST_CODE) {
      state = State.CLOSING;
      listener
          .cancelStatement(body.readInt(), body.readInt())
          .whenComplete((_, _) -> context.close());
    } else {
      readParameters(context, code, body);
      checkEncryption(context);
      lookUpUser(context);
    }
  }

  private void readParameters(ChannelHandlerContext context, int version, ByteBuf body) {
    int minorVersion = version & 0xFFFF;
    if (version >>> 16 != PROTOCOL_MAJOR_VERSION) {
      throw new ProtocolException(
          ProtocolException.FEATURE_NOT_SUPPORTED,
          "unsupported frontend protocol %d.%d: server supports 3.0"
              .formatted(version >>> 16, minorVersion));
    }
    List<String> unknownOptions = new ArrayList<>();
    for (String name = WireStrings.read(body); !name.isEmpty(); name = WireStrings.read(body)) {
      String value = WireStrings.read(body);
      if (name.startsWith("_pq_.")) {
        unknownOptions.add(name);
      } else {
        parameters.put(name, value);
      }
    }
    if (body.isReadable()) {
      throw ProtocolException.createViolation("the startup packet has data after its terminator");
    }
    if (minorVersion > 0 || !unknownOptions.isEmpty()) {
      ByteBuf output = context.alloc().buffer();
      int lengthIndex = BackendEncoder.beginMessage(output, 'v');
      output.writeInt(PROTOCOL_MAJOR_VERSION << 16).writeInt(unknownOptions.size());
      unknownOptions.forEach(option -> WireStrings.write(output, option));
      BackendEncoder.endMessage(output, lengthIndex);
      context.write(output);
    }
  }

  private void checkEncryption(ChannelHandlerContext context) {
    if (requiresTls
        && !usesTls(context)
        && !(context.channel().remoteAddress() instanceof InetSocketAddress client
            && client.getAddress().isLoopbackAddress())) {
      throw new ProtocolException(
          ProtocolException.INVALID_AUTHORIZATION,
          "a client on another host must use TLS: connect with sslmode=require or stricter");
    }
  }

  private static boolean usesTls(ChannelHandlerContext context) {
    return context.pipeline().get(SslHandler.class) != null;
  }

  private void lookUpUser(ChannelHandlerContext context) {
    String user = parameters.getOrDefault("user", "");
    if (user.isEmpty()) {
      throw new ProtocolException(
          ProtocolException.INVALID_AUTHORIZATION, "no user name specified in startup packet");
    }
    continueAfterLookup(
        context,
        listener.getAuthentication(user, parameters),
        authentication -> startAuthentication(context, user, authentication));
  }

  private <T> void continueAfterLookup(
      ChannelHandlerContext context, CompletableFuture<T> lookup, Consumer<T> continuation) {
    state = State.LOOKING_UP_USER;
    lookup.whenCompleteAsync(
        (result, error) -> {
          if (context.isRemoved() || state != State.LOOKING_UP_USER) {
            return;
          }
          if (error == null) {
            continuation.accept(result);
          } else {
            refuseConnection(context, error.getCause() == null ? error : error.getCause());
          }
        },
        context.executor());
  }

  private void startAuthentication(
      ChannelHandlerContext context, String user, Authentication authentication) {
    ScramVerifier verifier = authentication.verifier();
    if (verifier == null) {
      startSession(context);
      return;
    }
    exchange =
        new ScramExchange(
            user, verifier, tls != null && usesTls(context) ? tls.getBindingData() : null);
    state = State.CLIENT_FIRST;
    writeAuthentication(
        context, AUTHENTICATION_SASL, String.join("\0", exchange.getMechanisms()) + "\0\0");
    context.flush();
  }

  private void readSaslMessage(ChannelHandlerContext context, ByteBuf input) {
    int type = input.getUnsignedByte(input.readerIndex());
    if (type != 'p' || exchange == null) {
      throw ProtocolException.createViolation("expected SASL response, got message type " + type);
    }
    ByteBuf body = readBody(input, 1);
    if (body == null) {
      return;
    }
    if (state == State.CLIENT_FINAL) {
      writeAuthentication(
          context, AUTHENTICATION_SASL_FINAL, exchange.handleClientFinal(body.toString(UTF_8)));
      continueAfterLookup(
          context,
          listener.confirmAuthentication(parameters.getOrDefault("user", "")),
          _ -> startSession(context));
      return;
    }
    int length = body.readableBytes();
    if (mechanism == null) {
      mechanism = WireStrings.read(body);
      length = body.readInt();
    }
    // A client that leaves out the initial response sends it in answer to an empty challenge.
    String challenge = "";
    if (length != NO_INITIAL_RESPONSE) {
      String message = new String(FrontendDecoder.readBytes(body, length), UTF_8);
      challenge = exchange.handleClientFirst(mechanism, message);
      state = State.CLIENT_FINAL;
    }
    writeAuthentication(context, AUTHENTICATION_SASL_CONTINUE, challenge);
    context.flush();
  }

  private void startSession(ChannelHandlerContext context) {
    writeAuthentication(context, AUTHENTICATION_OK, "");
    try {
      // Removing a decoder passes its unread bytes to the next handler.
      context.pipeline().addLast(listener.createSessionHandler(parameters)).remove(this);
    } catch (RuntimeException refusal) {
      refuseConnection(context, refusal);
    }
  }

  private static void writeAuthentication(ChannelHandlerContext context, int code, String data) {
    ByteBuf output = context.alloc().buffer();
    int lengthIndex = BackendEncoder.beginMessage(output, 'R');
    output.writeInt(code).writeCharSequence(data, UTF_8);
    BackendEncoder.endMessage(output, lengthIndex);
    context.write(output);
  }

  private void refuseConnection(ChannelHandlerContext context, Throwable error) {
    state = State.CLOSING;
    String sqlState = error instanceof ProtocolException known ? known.getSqlState() : "XX000";
    ByteBuf output = context.alloc().buffer();
    BackendEncoder.writeReport(
        output, "FATAL", sqlState, String.valueOf(error.getMessage()), Map.of());
    context.writeAndFlush(output).addListener(ChannelFutureListener.CLOSE);
  }
}
