package dev.quorate.server.session;

import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.execution.WorkerPool;
import dev.quorate.server.forward.Router;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The SQL side of a node with one event loop, and with no listener and no login. */
public final class EmbeddedSqlServer {
  private final SessionServices services;
  private final Router router;

  public EmbeddedSqlServer(NodeContext node, EventLoop eventLoop, WorkerPool workers)
      throws IOException {
    services = SqlServer.createServices(node, List.of(), workers);
    router = new Router(node, services.execution(), eventLoop);
  }

  public Router getRouter() {
    return router;
  }

  public ExecutionServices getExecutionServices() {
    return services.execution();
  }

  /** Serves a superuser on {@code channel}, and returns what cancels its running statement. */
  public Runnable startSession(Channel channel, Map<String, String> startupSettings) {
    SessionState state =
        new SessionState(
            DatabaseDefinition.DEFAULT_OID,
            services.registry().allocateProcessId(),
            SessionSettings.create("quorate", startupSettings));
    Session session = new Session(services, router, channel, state, 0, true, false);
    channel.pipeline().addLast(session);
    return () -> {
      var _ = session.requestCancel();
    };
  }
}
