package dev.quorate.server.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import dev.quorate.transaction.engine.EmbeddedDatabase;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CatalogPreloaderTest {
  @TempDir Path directory;

  @Test
  @Timeout(60)
  void nodeWithoutSessionsDecodesEachLargeSchemaChange() throws InterruptedException {
    try (EmbeddedDatabase database = EmbeddedDatabase.open(directory.resolve("rows"))) {
      SqlEngine writer = createEngine(database, "writer");
      SqlEngine follower = createEngine(database, "follower");
      createWideTables(database, writer, "first");
      assertThat(hasDecodedCatalog(database, follower)).isFalse();

      try (CatalogPreloader preloader = new CatalogPreloader(database.getDatabase(), follower)) {
        preloader.start();
        waitUntilDecoded(database, follower);
        createWideTables(database, writer, "second");
        waitUntilDecoded(database, follower);
      }
    }
  }

  private SqlEngine createEngine(EmbeddedDatabase database, String name) {
    return new SqlEngine(
        directory.resolve(name),
        () -> database.begin(Isolation.READ_COMMITTED),
        () -> database.beginReadOnly(Isolation.SERIALIZABLE),
        List.of());
  }

  private static void createWideTables(EmbeddedDatabase database, SqlEngine engine, String prefix) {
    SessionState session =
        new SessionState(
            DatabaseDefinition.DEFAULT_OID, 1, SessionSettings.create("quorate", Map.of()));
    String columns =
        IntStream.range(0, 1_000)
            .mapToObj(index -> "c" + index + " int")
            .collect(Collectors.joining(","));
    Transaction transaction = database.begin(Isolation.READ_COMMITTED);
    for (int index = 0; index < 10; index++) {
      var statement = engine.parse("CREATE TABLE " + prefix + index + "(" + columns + ")").get(0);
      transaction.runStatement(
          () -> engine.execute(statement, session, transaction, SqlEngine.NO_PARAMETERS, null));
    }
    engine.finishTransaction(session, transaction, null);
    transaction.commit().join();
    database.waitUntilApplied();
  }

  private static void waitUntilDecoded(EmbeddedDatabase database, SqlEngine engine)
      throws InterruptedException {
    while (!hasDecodedCatalog(database, engine)) {
      Thread.sleep(20);
    }
  }

  /** A non-blocking statement refuses to decode a large change. */
  private static boolean hasDecodedCatalog(EmbeddedDatabase database, SqlEngine engine) {
    Transaction reader = database.getDatabase().beginStaleRead();
    reader.setBlocking(false);
    try {
      return reader.runStatement(() -> engine.getCatalog(reader)) != null;
    } catch (WouldBlockException _) {
      return false;
    } finally {
      reader.rollback().join();
    }
  }
}
