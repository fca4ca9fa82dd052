package dev.quorate.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cluster.CommandResult;
import dev.quorate.cluster.differential.PostgresServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A {@code pg_recvlogical} that writes the publication {@code ledger} to a file, and reconnects by
 * itself.
 */
final class RecvlogicalProcess implements AutoCloseable {
  private final Path file;
  private final Process process;

  RecvlogicalProcess(String connectionString, Path directory)
      throws IOException, InterruptedException {
    file = directory.resolve("changes");
    List<String> command =
        List.of(
            PostgresServer.findProgram("pg_recvlogical"),
            "--dbname=" + connectionString,
            "--slot=recvlogical");
    ProcessBuilder creation = new ProcessBuilder(new ArrayList<>(command));
    creation.command().addAll(List.of("--create-slot", "--plugin=pgoutput"));
    CommandResult.run(creation).assertSuccess();
    ProcessBuilder streaming = new ProcessBuilder(new ArrayList<>(command));
    streaming
        .command()
        .addAll(
            List.of(
                "--start",
                "--file=" + file,
                "--option=proto_version=1",
                "--option=publication_names=ledger",
                "--status-interval=1",
                "--fsync-interval=1"));
    process =
        streaming
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("recvlogical.log").toFile())
            .start();
  }

  /**
   * Applies the file to empty tables, and returns the rows by table and key. A reconnection can
   * leave a partial transaction, and repeats those that were not confirmed.
   */
  Map<String, Map<List<String>, List<String>>> readTables() throws IOException {
    PgOutputReader reader = new PgOutputReader();
    Map<String, Map<List<String>, List<String>>> tables = new HashMap<>();
    List<PgOutputReader.Message> changes = new ArrayList<>();
    long appliedPosition = 0;
    for (ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(file)); input.hasRemaining(); ) {
      PgOutputReader.Message message = reader.readMessage(input);
      assertThat(input.get()).isEqualTo((byte) '\n');
      if (message == null) {
        continue;
      }
      if (message.type() == 'B') {
        changes.clear();
      } else if (message.type() != 'C') {
        changes.add(message);
      } else if (reader.getEndPosition() > appliedPosition) {
        appliedPosition = reader.getEndPosition();
        changes.forEach(change ->
            applyChange(
                reader, tables.computeIfAbsent(change.table(), _ -> new HashMap<>()), change));
      }
    }
    return tables;
  }

  private static void applyChange(
      PgOutputReader reader, Map<List<String>, List<String>> rows, PgOutputReader.Message change) {
    if (change.type() != 'I') {
      List<String> oldRow = change.oldRow() == null ? change.newRow() : change.oldRow();
      assertThat(rows.remove(reader.getKey(change.table(), oldRow)))
          .as("the row of %s", change)
          .isNotNull();
    }
    if (change.type() != 'D') {
      assertThat(rows.put(reader.getKey(change.table(), change.newRow()), change.newRow()))
          .as("the row before %s", change)
          .isNull();
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
