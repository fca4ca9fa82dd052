package dev.quorate.cli.bench.driver;

import static dev.quorate.pgwire.BackendEncoder.beginMessage;
import static dev.quorate.pgwire.BackendEncoder.endMessage;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.exception.ScramParseException;
import com.ongres.scram.common.util.TlsServerEndpoint;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes a connection from its first byte to ReadyForQuery, then replaces itself by its successor.
 */
final class LoginHandler extends BackendMessageHandler {
  private static final int SSL_REQUEST_CODE = 80877103;
  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;
  private static final String CONNECTION_REJECTED = "08004";

  private final Map<String, String> parameters;
  private final @Nullable SslContext tls;
  private final @Nullable ScramClient scram;
  private final LightweightConnection successor;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private boolean awaitsTlsAnswer;
  private ScramClient.@Nullable Exchange exchange;
  private boolean isServerVerified;

  LoginHandler(
      Map<String, String> parameters,
      @Nullable SslContext tls,
      @Nullable ScramClient scram,
      LightweightConnection successor) {
    this.parameters = parameters;
    this.tls = tls;
    this.scram = scram;
    this.successor = successor;
  }

  CompletableFuture<Void> getResult() {
    return result;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    startTimeout(context, successor.getSocketTimeout());
    awaitsTlsAnswer = tls != null;
    if (awaitsTlsAnswer) {
      send(context, context.alloc().buffer().writeInt(Long.BYTES).writeInt(SSL_REQUEST_CODE));
    } else {
      sendStartupPacket(context);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused)
      throws Exception {
    if (!awaitsTlsAnswer || tls == null) {
      super.decode(context, input, unused);
      return;
    }
    if (input.readByte() != 'S' || input.isReadable()) {
      throw new SQLException("the server does not accept TLS", CONNECTION_REJECTED);
    }
    awaitsTlsAnswer = false;
    // Without the peer's name, no session is resumed.
    context.pipeline().addFirst(tls.newHandler(context.alloc()));
    sendStartupPacket(context);
  }

  @Override
  void handleMessage(ChannelHandlerContext context, char type, ByteBuf body) throws Exception {
    switch (type) {
      case 'R' -> authenticate(context, body.readInt(), body.toString(UTF_8));
      case 'E' -> exceptionCaught(context, readError(body));
      case 'Z' -> {
        if (scram != null && !isServerVerified) {
          throw new SQLException("the server did not complete SCRAM", CONNECTION_REJECTED);
        }
        context.pipeline().replace(this, null, successor);
        result.complete(null);
      }
      default -> {}
    }
  }

  @Override
  boolean hasPendingRequest() {
    return !result.isDone();
  }

  @Override
  void handleFailure(Throwable cause) {
    result.completeExceptionally(cause);
  }

  private void sendStartupPacket(ChannelHandlerContext context) {
    ByteBuf output = context.alloc().buffer().writeInt(0).writeInt(PROTOCOL_VERSION);
    parameters.forEach((name, value) -> writeString(writeString(output, name), value));
    endMessage(output.writeByte(0), 0);
    send(context, output);
  }

  private void authenticate(ChannelHandlerContext context, int code, String data)
      throws SQLException, ScramParseException, IOException, GeneralSecurityException {
    if (code == AUTHENTICATION_SASL && scram != null) {
      exchange = scram.new Exchange(getBindingData(context));
      sendSaslMessage(context, exchange.getMechanism(), exchange.createClientFirst());
    } else if (code == AUTHENTICATION_SASL_CONTINUE && exchange != null) {
      sendSaslMessage(context, null, exchange.createClientFinal(data));
    } else if (code == AUTHENTICATION_SASL_FINAL && exchange != null) {
      isServerVerified = exchange.verifyServerFinal(data);
    } else if (code != AUTHENTICATION_OK) {
      throw new SQLException(
          "the server asks for authentication of type " + code + "; SCRAM needs QUORATE_PASSWORD",
          CONNECTION_REJECTED);
    }
  }

  private static byte[] getBindingData(ChannelHandlerContext context)
      throws IOException, GeneralSecurityException {
    SslHandler handler = context.pipeline().get(SslHandler.class);
    return handler == null
        ? new byte[0]
        : TlsServerEndpoint.getChannelBindingHash(
            (X509Certificate) handler.engine().getSession().getPeerCertificates()[0]);
  }

  /** Only the initial response names its {@code mechanism}. */
  private static void sendSaslMessage(
      ChannelHandlerContext context, @Nullable String mechanism, String message) {
    ByteBuf output = context.alloc().buffer();
    int lengthIndex = beginMessage(output, 'p');
    if (mechanism != null) {
      writeString(output, mechanism).writeInt(message.length());
    }
    output.writeCharSequence(message, UTF_8);
    endMessage(output, lengthIndex);
    send(context, output);
  }

  private static void send(ChannelHandlerContext context, ByteBuf output) {
    var _ = context.writeAndFlush(output, context.voidPromise());
  }
}
