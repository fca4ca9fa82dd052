package dev.quorate.server.session;

import dev.quorate.server.forward.Route;
import dev.quorate.server.forward.Routes;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.TemporaryObjects;
import dev.quorate.sql.catalog.TemporaryStorage;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.Transaction;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Ends a session whose temporary tables were freed while its node was no member. A node that was
 * removed and added again has a new route, so the claims are read once for each route.
 */
final class TemporaryStorageCheck {
  private final Session session;
  private final Routes routes;
  private @Nullable Route checkedRoute;

  TemporaryStorageCheck(Session session, Routes routes) {
    this.session = session;
    this.routes = routes;
  }

  /** The result fails with 57P01 if the storage is gone. */
  CompletableFuture<?> runIfDue() {
    // The claims of an open transaction are not committed yet.
    if (session.transaction.isStarted()
        || session.state.getSessionSettings().temporaryObjects().equals(TemporaryObjects.NONE)) {
      return Steps.DONE;
    }
    Route route = routes.getRoute();
    if (route != null && route.equals(checkedRoute)) {
      return Steps.DONE;
    }
    return session
        .services
        .execution()
        .readCurrentData(session.eventLoop, this::isStorageFreed)
        .thenAccept(isFreed -> {
          if (isFreed) {
            throw new SqlException(
                SqlState.ADMIN_SHUTDOWN,
                "terminating connection because the storage of its temporary tables was freed");
          }
          checkedRoute = route;
        });
  }

  private boolean isStorageFreed(Transaction reader) {
    int processId = session.state.getProcessId();
    Catalog catalog =
        session.services.execution().engine().createContext(session.state, reader).getCatalog();
    return !catalog.listTemporaryRelations().isEmpty()
        && TemporaryStorage.listClaims(reader, processId, processId + 1).isEmpty();
  }
}
