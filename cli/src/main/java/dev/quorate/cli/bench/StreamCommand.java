package dev.quorate.cli.bench;

import dev.quorate.pgwire.PgOutput;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code quorate bench stream}: the rate and the lag of one logical replication slot. */
@Command(
    name = "stream",
    showDefaultValues = true,
    description = {
      "Consumes a pgoutput slot of Quorate or PostgreSQL, and reports its rate and lag.",
      "It ends at the first message of pg_logical_emit_message(true, ...)."
    })
final class StreamCommand implements Callable<Integer> {
  private static final Instant POSTGRES_EPOCH = Instant.parse("2000-01-01T00:00:00Z");

  @Mixin Target target = new Target();

  @Option(names = "--slot", paramLabel = "NAME", description = "An existing slot.")
  String slotName = "bench";

  @Option(names = "--publication", paramLabel = "NAME", description = "An existing publication.")
  String publicationName = "ledger";

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "Leave out the transactions that arrive this early.")
  int warmupSeconds;

  @Option(
      names = "--keep",
      description = "Confirm nothing, so that the next run reads the same transactions.")
  boolean keepsChanges;

  @Override
  public Integer call() throws SQLException {
    try (Connection connection = target.connectForReplication();
        PGReplicationStream stream =
            connection
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .replicationStream()
                .logical()
                .withSlotName(slotName)
                .withSlotOption("proto_version", 1)
                .withSlotOption("publication_names", publicationName)
                .withSlotOption("messages", true)
                .withStatusInterval(1, TimeUnit.SECONDS)
                .withAutomaticFlush(false)
                .start()) {
      System.out.println(measureStream(stream));
    }
    return 0;
  }

  private String measureStream(PGReplicationStream stream) throws SQLException {
    Histogram lagMicros = new Histogram(3);
    long startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(warmupSeconds);
    long rowCount = 0;
    for (boolean isLast = false, hasEnded = false; !hasEnded; ) {
      ByteBuffer message = stream.read();
      boolean isMeasured = System.nanoTime() - startNanos >= 0;
      switch (message.get()) {
        case PgOutput.INSERT, PgOutput.UPDATE, PgOutput.DELETE -> rowCount += isMeasured ? 1 : 0;
        case PgOutput.MESSAGE -> isLast = true;
        case PgOutput.COMMIT -> {
          // The flags and the position of the commit precede its end and its time.
          message.position(message.position() + 1 + Long.BYTES);
          LogSequenceNumber end = LogSequenceNumber.valueOf(message.getLong());
          if (!keepsChanges) {
            stream.setFlushedLSN(end);
          }
          if (isMeasured) {
            long nowMicros = ChronoUnit.MICROS.between(POSTGRES_EPOCH, Instant.now());
            lagMicros.recordValue(Math.max(0, nowMicros - message.getLong()));
          }
          hasEnded = isLast;
        }
        default -> {}
      }
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    stream.forceUpdateStatus();
    return "transactions=%d transactions_per_second=%.0f rows_per_second=%.0f lag_p50_ms=%.1f lag_p99_ms=%.1f"
        .formatted(
            lagMicros.getTotalCount(),
            lagMicros.getTotalCount() / seconds,
            rowCount / seconds,
            lagMicros.getValueAtPercentile(50) / 1e3,
            lagMicros.getValueAtPercentile(99) / 1e3);
  }
}
