package dev.quorate.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** The latest call of each of a connection's setters, to repeat on the next physical connection. */
final class ConnectionSettings {
  /** pgjdbc implements these by SET, which a rollback undoes. */
  private static final Set<String> TRANSACTIONAL_SETTERS = Set.of("setSchema", "setClientInfo");

  private final Map<String, Invocation> committed = new LinkedHashMap<>();
  private final Map<String, Invocation> uncommitted = new LinkedHashMap<>();

  void record(Invocation call, boolean inTransaction) {
    boolean isUncommitted = inTransaction && TRANSACTIONAL_SETTERS.contains(call.getName());
    Map<String, Invocation> calls = isUncommitted ? uncommitted : committed;
    String key = call.getName() + (call.arguments().length == 2 ? call.getFirstArgument() : "");
    calls.remove(key);
    calls.put(key, call);
  }

  boolean replacesCommittedSchema(Invocation call) {
    return call.getName().equals("setSchema") && committed.containsKey(call.getName());
  }

  /** While this is true, only {@link #endTransaction} keeps the record equal to the session. */
  boolean hasUncommitted() {
    return !uncommitted.isEmpty();
  }

  void endTransaction(boolean isCommitted) {
    if (isCommitted) {
      uncommitted.values().forEach(call -> record(call, false));
    }
    uncommitted.clear();
  }

  void applyTo(Connection physical) throws SQLException {
    for (Invocation call : committed.values()) {
      call.invokeOn(physical);
    }
  }
}
