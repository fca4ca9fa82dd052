package dev.quorate.server.routing;

import dev.quorate.server.simulation.ClientConnection;

/** The ways in which a transaction runs. The database must have a row in {@code job(version)}. */
enum TransactionRoute {
  LOCAL("BEGIN; TABLE job"),
  FORWARDED("BEGIN; LOCK job IN ROW SHARE MODE"),
  READ_COMMITTED("BEGIN ISOLATION LEVEL READ COMMITTED"),
  READ_ONLY("BEGIN READ ONLY"),
  READ_COMMITTED_READ_ONLY("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY"),
  STALE("BEGIN; TABLE job");

  private final String sql;

  TransactionRoute(String sql) {
    this.sql = sql;
  }

  void begin(ClientConnection session, ClientConnection writer) {
    session.query(sql);
    if (this == STALE) {
      writer.query("UPDATE job SET version = version + 1");
      session.query("SELECT pg_sleep(0)");
    }
  }
}
