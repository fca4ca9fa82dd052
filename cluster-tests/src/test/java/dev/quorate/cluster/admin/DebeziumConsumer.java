package dev.quorate.cluster.admin;

import io.debezium.embedded.Connect;
import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;

/**
 * Debezium's embedded engine, which copies and follows the publication {@code ledger} into memory.
 */
final class DebeziumConsumer implements AutoCloseable {
  private final Path offsetFile;
  private final Map<String, Map<Object, List<String>>> rowsByTable = new ConcurrentHashMap<>();
  private DebeziumEngine<?> engine;
  private Thread thread;
  private volatile boolean isStreaming;

  DebeziumConsumer(int port, Path directory) {
    offsetFile = directory.resolve("offsets");
    start(port);
  }

  /** Continues from the stored offset, on the node at {@code port}. Debezium takes one host. */
  void restart(int port) throws IOException {
    close();
    start(port);
  }

  private void start(int port) {
    Properties properties = new Properties();
    properties.putAll(
        Map.ofEntries(
            Map.entry("name", "ledger"),
            Map.entry("connector.class", "io.debezium.connector.postgresql.PostgresConnector"),
            Map.entry("offset.storage.file.filename", offsetFile.toString()),
            Map.entry("offset.flush.interval.ms", "0"),
            Map.entry("topic.prefix", "ledger"),
            Map.entry("database.hostname", "127.0.0.1"),
            Map.entry("database.port", Integer.toString(port)),
            Map.entry("database.user", "quorate"),
            Map.entry("database.dbname", "quorate"),
            Map.entry("plugin.name", "pgoutput"),
            Map.entry("publication.name", "ledger"),
            Map.entry("status.update.interval.ms", "200"),
            Map.entry("poll.interval.ms", "50"),
            // The engine then ends with its connection, instead of retrying a dead node.
            Map.entry("errors.max.retries", "0"),
            Map.entry("tombstones.on.delete", "false")));
    engine =
        DebeziumEngine.create(Connect.class).using(properties).notifying(this::applyEvent).build();
    thread = Thread.ofPlatform().daemon().start(engine);
  }

  private void applyEvent(ChangeEvent<SourceRecord, SourceRecord> event) {
    Struct envelope = (Struct) event.value().value();
    String table = envelope.getStruct("source").getString("table");
    Map<Object, List<String>> rows =
        rowsByTable.computeIfAbsent(table, _ -> new ConcurrentHashMap<>());
    isStreaming = !envelope.getString("op").equals("r");
    Struct row = envelope.getStruct("after");
    String key = event.value().key().toString();
    if (row == null) {
      rows.remove(key);
    } else {
      rows.put(
          key,
          Stream.of(LedgerWriters.COLUMNS_BY_TABLE.get(table).split(", "))
              .map(column -> row.get(column).toString())
              .toList());
    }
  }

  /** Returns whether the last event came from the slot, and not from the initial snapshot. */
  boolean isStreaming() {
    return isStreaming;
  }

  Set<List<String>> getRows(String table) {
    return Set.copyOf(rowsByTable.get(table).values());
  }

  @Override
  public void close() throws IOException {
    try {
      engine.close();
    } catch (IllegalStateException _) {
      // The engine has stopped with its node, or is stopping.
    }
    PairWriters.waitUntil(() -> !thread.isAlive());
  }
}
