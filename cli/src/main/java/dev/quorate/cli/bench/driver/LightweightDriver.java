package dev.quorate.cli.bench.driver;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Opens connections that share a few event loops. A server does for them what it does for pgjdbc's:
 * a full TLS handshake, SCRAM with channel binding, and a round trip for each statement. The client
 * saves its threads' wake-ups, the JDK's TLS, and the repeated derivation of its SCRAM keys.
 */
public final class LightweightDriver {
  /** The others are implied: a password needs SCRAM, and over TLS it needs channel binding. */
  private static final Set<String> PROPERTY_NAMES =
      Set.of(
          "user",
          "password",
          "PGDBNAME",
          "ApplicationName",
          "options",
          "sslmode",
          "requireAuth",
          "channelBinding",
          "connectTimeout",
          "socketTimeout");

  /** Enough for a burst of logins; more would only wake for one message each. */
  private static final int MAX_LOOP_COUNT = 5;

  private final Bootstrap bootstrap;
  private final Map<String, String> startupParameters = new LinkedHashMap<>();
  private final @Nullable SslContext tls;
  private final @Nullable ScramClient scram;
  private final Duration socketTimeout;

  /** {@code properties} are those of pgjdbc. */
  public LightweightDriver(Properties properties) {
    for (String name : properties.stringPropertyNames()) {
      if (!PROPERTY_NAMES.contains(name)) {
        throw new IllegalArgumentException("--lightweight does not support the property " + name);
      }
    }
    startupParameters.put("user", properties.getProperty("user"));
    startupParameters.put("database", properties.getProperty("PGDBNAME"));
    startupParameters.put("application_name", properties.getProperty("ApplicationName"));
    startupParameters.put("client_encoding", "UTF8");
    startupParameters.put("DateStyle", "ISO");
    startupParameters.put("TimeZone", "UTC");
    if (properties.containsKey("options")) {
      startupParameters.put("options", properties.getProperty("options"));
    }
    tls = createTlsContext(properties.getProperty("sslmode"));
    if (tls == null && "require".equals(properties.getProperty("channelBinding"))) {
      throw new IllegalArgumentException("--lightweight needs sslmode=require for channel binding");
    }
    String password = properties.getProperty("password");
    scram = password == null ? null : new ScramClient(password);
    socketTimeout = readSeconds(properties, "socketTimeout");
    int loopCount = Math.min(MAX_LOOP_COUNT, Runtime.getRuntime().availableProcessors());
    bootstrap =
        new Bootstrap()
            .group(
                new MultiThreadIoEventLoopGroup(
                    loopCount,
                    new DefaultThreadFactory("driver", true),
                    EpollIoHandler.newFactory()))
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                (int) readSeconds(properties, "connectTimeout").toMillis());
  }

  /** Connects to {@code address}, which is HOST:PORT, and logs in. */
  public DriverConnection connect(String address) throws SQLException {
    URI uri = URI.create("//" + address);
    LightweightConnection connection = new LightweightConnection(socketTimeout);
    LoginHandler login = new LoginHandler(startupParameters, tls, scram, connection);
    ChannelFuture connected =
        bootstrap.clone().handler(login).connect(uri.getHost(), uri.getPort());
    var _ =
        connected.addListener(_ -> {
          if (!connected.isSuccess()) {
            login.getResult().completeExceptionally(connected.cause());
          }
        });
    BackendMessageHandler.await(login.getResult());
    return connection;
  }

  private static Duration readSeconds(Properties properties, String name) {
    int seconds = Integer.parseInt(properties.getProperty(name));
    if (seconds <= 0) {
      throw new IllegalArgumentException("--lightweight needs a positive " + name);
    }
    return Duration.ofSeconds(seconds);
  }

  /** "prefer" is the mode without a password, where a loopback node offers no TLS. */
  private static @Nullable SslContext createTlsContext(String sslMode) {
    try {
      return switch (sslMode) {
        case "disable", "prefer" -> null;
        case "require" ->
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.OPENSSL)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                // The group that pgjdbc negotiates.
                .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
                .build();
        default ->
            throw new IllegalArgumentException("--lightweight does not support sslmode " + sslMode);
      };
    } catch (SSLException e) {
      throw new IllegalStateException("cannot create a TLS context", e);
    }
  }
}
