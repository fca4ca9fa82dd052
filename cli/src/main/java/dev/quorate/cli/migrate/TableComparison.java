package dev.quorate.cli.migrate;

import dev.quorate.cli.ParallelTasks;
import dev.quorate.cli.admin.ProgressPrinter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.copy.CopyOut;

/**
 * Compares all rows of tables, in snapshots that it takes first. Writers can therefore start on the
 * target long before the comparison ends.
 */
final class TableComparison implements AutoCloseable {
  private static final int ROWS_PER_REPORT = 1 << 16;

  /** The sums of the rows' hashes, which do not depend on the order of the rows. */
  private record Digest(long rowCount, long firstSum, long secondSum) {}

  /** One database. Its readers share the queue. */
  private record Side(Queue<SourceDatabase.Table> pendingTables, Map<String, Digest> digests) {}

  private record Reader(SqlSession session, Side side) {}

  private final List<SourceDatabase.Table> tables;
  private final Side sourceSide;
  private final Side targetSide;
  private final List<Reader> readers = new ArrayList<>();
  private final ProgressPrinter progress = new ProgressPrinter();
  private final AtomicLong readRowCount = new AtomicLong();

  TableComparison(List<SourceDatabase.Table> tables) {
    this.tables = tables;
    sourceSide = new Side(new ConcurrentLinkedQueue<>(tables), new ConcurrentHashMap<>());
    targetSide = new Side(new ConcurrentLinkedQueue<>(tables), new ConcurrentHashMap<>());
  }

  /** Takes {@code jobCount} snapshots of each database, during which neither may be written. */
  void takeSnapshots(SqlSession.Factory source, SqlSession.Factory target, int jobCount)
      throws SQLException {
    for (int count = 0; count < jobCount; count++) {
      readers.add(new Reader(source.open(), sourceSide));
      readers.add(new Reader(target.open(), targetSide));
    }
    for (Reader reader : readers) {
      reader
          .session()
          .execute(
              "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM pg_namespace");
    }
  }

  /** Returns a line for each table that differs. */
  List<String> findDifferences() throws SQLException, InterruptedException {
    ParallelTasks.runAll(readers, readers.size(), this::readTables);
    List<String> differences = new ArrayList<>();
    for (SourceDatabase.Table table : tables) {
      Digest expected = Objects.requireNonNull(sourceSide.digests().get(table.name()));
      Digest actual = Objects.requireNonNull(targetSide.digests().get(table.name()));
      if (!expected.equals(actual)) {
        differences.add(
            "table %s DIFFERS: it has %,d rows in the source and %,d in the cluster"
                .formatted(table.name(), expected.rowCount(), actual.rowCount()));
      }
    }
    return differences;
  }

  long getSourceRowCount() {
    return sourceSide.digests().values().stream().mapToLong(Digest::rowCount).sum();
  }

  private void readTables(Reader reader) throws SQLException {
    Queue<SourceDatabase.Table> pending = reader.side().pendingTables();
    for (SourceDatabase.Table table = pending.poll(); table != null; table = pending.poll()) {
      CopyOut rows =
          reader.session().startCopy("SELECT " + table.columns() + " FROM ONLY " + table.name());
      reader.side().digests().put(table.name(), digestRows(rows));
    }
  }

  private Digest digestRows(CopyOut rows) throws SQLException {
    MessageDigest hasher;
    try {
      hasher = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    long rowCount = 0;
    long firstSum = 0;
    long secondSum = 0;
    for (byte[] row = rows.readFromCopy(); row != null; row = rows.readFromCopy()) {
      ByteBuffer hash = ByteBuffer.wrap(hasher.digest(row));
      firstSum += hash.getLong();
      secondSum += hash.getLong();
      if (++rowCount % ROWS_PER_REPORT == 0) {
        progress.printProgress(
            "compared %d of %d tables; read %,d rows of both databases"
                .formatted(
                    Math.min(sourceSide.digests().size(), targetSide.digests().size()),
                    tables.size(),
                    readRowCount.addAndGet(ROWS_PER_REPORT)));
      }
    }
    return new Digest(rowCount, firstSum, secondSum);
  }

  @Override
  public void close() throws SQLException {
    for (Reader reader : readers) {
      reader.session().close();
    }
  }
}
