package dev.quorate.server.forward;

import dev.quorate.server.execution.Backend;
import dev.quorate.sql.runtime.SessionState;

/** One event loop's way to the coordinator of one term, which may be on this node. */
@FunctionalInterface
public interface Route {
  /** Returns a backend for the session of {@code state}, which may have one at a time. */
  Backend openBackend(SessionState state);
}
