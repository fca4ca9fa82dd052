package dev.quorate.server.session;

import dev.quorate.server.session.SessionMemory.Reservation;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.binder.PlanSize;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The prepared statements of a session by name. The unnamed one has the empty name. */
final class PreparedStatements {
  private static final int MAX_COUNT = 10_000;
  private static final long MAX_NAMED_BYTES = 256L << 20;

  /** A short unnamed statement has no reservation: a session has one, and replaces it often. */
  private record Entry(PreparedStatement statement, @Nullable Reservation reservation) {}

  private final SessionMemory memory;
  private final Map<String, Entry> entries = new HashMap<>();

  /** The estimated memory of the named statements. */
  private long namedBytes;

  private boolean isClosed;

  PreparedStatements(SessionMemory memory) {
    this.memory = memory;
  }

  PreparedStatement get(String name) {
    PreparedStatement statement = find(name);
    if (statement == null) {
      throw new SqlException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          name.isEmpty()
              ? "unnamed prepared statement does not exist"
              : "prepared statement \"" + name + "\" does not exist");
    }
    return statement;
  }

  @Nullable PreparedStatement find(String name) {
    Entry entry = entries.get(name);
    return entry == null ? null : entry.statement();
  }

  void add(String name, PreparedStatement statement) {
    if (entries.size() >= MAX_COUNT && !name.isEmpty()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session cannot have more than " + MAX_COUNT + " prepared statements");
    }
    long addedBytes = estimateNamedBytes(name, statement);
    if (namedBytes + addedBytes > MAX_NAMED_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the prepared statements of a session cannot use more than %d MB"
              .formatted(MAX_NAMED_BYTES >> 20));
    }
    if (entries.containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
    // An analysis can finish after its session has ended.
    if (!isClosed) {
      Reservation reservation =
          name.isEmpty() && !statement.isLong()
              ? null
              : memory.reserve(statement.getStatement(), name.length());
      // Sessions use the same names, and a shared key stays in the processor's cache.
      entries.put(name.isEmpty() ? name : name.intern(), new Entry(statement, reservation));
      namedBytes += addedBytes;
    }
  }

  /** Stores {@code analyzed} under {@code name}, if that still names {@code parsed}. */
  void replace(String name, PreparedStatement parsed, PreparedStatement analyzed) {
    Entry entry = entries.get(name);
    if (entry != null && entry.statement() == parsed && analyzed != parsed) {
      Reservation reservation = entry.reservation();
      entries.put(
          name,
          new Entry(
              analyzed,
              reservation == null ? null : memory.transfer(reservation, analyzed.getStatement())));
    }
  }

  void remove(String name) {
    Entry removed = entries.remove(name);
    if (removed != null && removed.reservation() != null) {
      memory.release(removed.reservation());
      namedBytes -= estimateNamedBytes(name, removed.statement());
    }
  }

  void removeNamed() {
    for (String name : List.copyOf(entries.keySet())) {
      if (!name.isEmpty()) {
        remove(name);
      }
    }
  }

  void close() {
    isClosed = true;
    removeNamed();
    remove("");
  }

  /** The unnamed statement does not count: there is only one, and the message limit bounds it. */
  private static long estimateNamedBytes(String name, PreparedStatement prepared) {
    if (name.isEmpty()) {
      return 0;
    }
    SqlStatement statement = prepared.getStatement();
    return name.length() + (statement == null ? 0 : PlanSize.estimateBytes(statement.getText()));
  }
}
