package dev.quorate.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;

/** The certificate and key with which the server accepts TLS 1.2 and 1.3 connections. */
public final class ServerTls implements AutoCloseable {
  private static final Duration SELF_SIGNED_VALIDITY = Duration.ofDays(3650);
  private static final Pattern PRIVATE_KEY_PATTERN =
      Pattern.compile("(?s)-----BEGIN ([A-Z ]*PRIVATE KEY)-----.*?-----END \\1-----");

  private final SslContext context;
  private final byte[] bindingData;
  private final Instant expiry;

  private ServerTls(SslContextBuilder builder, List<X509Certificate> chain)
      throws IOException, GeneralSecurityException {
    context =
        builder.sslProvider(SslProvider.OPENSSL_REFCNT).protocols("TLSv1.3", "TLSv1.2").build();
    bindingData = TlsServerEndpoint.getChannelBindingHash(chain.getFirst());
    expiry = Collections.min(chain.stream().map(link -> link.getNotAfter().toInstant()).toList());
  }

  /** Loads a PEM certificate chain and its unencrypted key. */
  public static ServerTls load(Path certificateFile, Path keyFile) {
    try {
      List<X509Certificate> chain = readChain(certificateFile);
      // Netty reports a missing or unreadable file as an invalid key.
      Files.newInputStream(keyFile).close();
      ServerTls tls =
          new ServerTls(
              SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile()), chain);
      tls.checkHandshake(chain.getFirst());
      return tls;
    } catch (IOException | GeneralSecurityException error) {
      throw new IllegalArgumentException(
          "cannot load TLS certificate " + certificateFile + " with key " + keyFile + ": " + error,
          error);
    }
  }

  /** The file may also hold the key, which the JDK would parse as a certificate. */
  private static List<X509Certificate> readChain(Path file)
      throws IOException, GeneralSecurityException {
    String text = PRIVATE_KEY_PATTERN.matcher(Files.readString(file, ISO_8859_1)).replaceAll("");
    return CertificateFactory.getInstance("X.509")
        .generateCertificates(new ByteArrayInputStream(text.getBytes(ISO_8859_1)))
        .stream()
        .map(X509Certificate.class::cast)
        .toList();
  }

  /** Generates a P-256 key, which signs handshakes much faster than RSA, and keeps it in memory. */
  public static ServerTls createSelfSigned() {
    try {
      Instant now = Instant.now();
      X509Bundle bundle =
          new CertificateBuilder()
              .subject("CN=quorate")
              .ecp256()
              .notBefore(now.minus(Duration.ofDays(1)))
              .notAfter(now.plus(SELF_SIGNED_VALIDITY))
              .setIsCertificateAuthority(true)
              .buildSelfSigned();
      return new ServerTls(
          SslContextBuilder.forServer(bundle.getKeyPair().getPrivate(), bundle.getCertificate()),
          List.of(bundle.getCertificate()));
    } catch (Exception error) {
      throw new IllegalStateException("cannot create a self-signed TLS certificate", error);
    }
  }

  /**
   * Runs one handshake in memory. With a key that does not fit, every client's would fail, and
   * clients with the default sslmode=prefer would go on unencrypted.
   */
  private void checkHandshake(X509Certificate certificate) throws SSLException {
    SslHandler clientHandler =
        SslContextBuilder.forClient()
            // BoringSSL's client refuses P-521, which its server and the usual clients accept.
            .sslProvider(SslProvider.JDK)
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel client = new EmbeddedChannel(clientHandler);
    EmbeddedChannel server = new EmbeddedChannel(createHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!client.outboundMessages().isEmpty()) {
        server.writeInbound(takeOutput(client));
        client.writeInbound(takeOutput(server));
      }
    } catch (DecoderException error) {
      close();
      throw new SSLException(
          "the key is not that of "
              + certificate.getSubjectX500Principal()
              + ", or is neither RSA nor ECDSA",
          error);
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static Object[] takeOutput(EmbeddedChannel channel) {
    Object[] messages = channel.outboundMessages().toArray();
    channel.outboundMessages().clear();
    return messages;
  }

  /** Returns the earliest end of validity in the certificate chain. */
  public Instant getExpiry() {
    return expiry;
  }

  /** Frees the native context once its last connection has closed. */
  @Override
  public void close() {
    ReferenceCountUtil.release(context);
  }

  SslHandler createHandler(ByteBufAllocator allocator) {
    SslHandler handler = context.newHandler(allocator);
    // HandshakeHandler bounds the whole startup.
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }

  /** Returns the tls-server-end-point channel binding data of RFC 5929. */
  byte[] getBindingData() {
    return bindingData;
  }
}
