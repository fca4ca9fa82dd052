package dev.quorate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the schema changes of other tables cost a statement. */
class ConcurrentSchemaChangeTest extends DatabaseTest {
  @Test
  void loadingALargeCatalogDoesNotMakeAStatementLong() {
    for (int index = 0; index < 450; index++) {
      session.execute("CREATE TABLE t%d ()".formatted(index));
    }
    Transaction reader = database.getStorage().beginReadOnly(Isolation.SERIALIZABLE);
    reader.runStatement(reader::getSchemaVersion);
    reader.setBlocking(false);
    reader.allowDiskReads();
    CatalogStore emptyCache = new CatalogStore(List.of());

    WouldBlockException wait =
        catchThrowableOfType(
            WouldBlockException.class,
            () -> reader.runStatement(() -> emptyCache.getCatalog(reader)));
    reader.rollback().join();

    assertThat(wait.getReadiness()).isNull();
    assertThat(wait.isLongStatement()).isFalse();
  }

  @Test
  void statementThatCannotBeRerunTakesAnAdvisoryLockAfterOne() {
    session.execute("SELECT pg_advisory_lock(1)");
    CompletableFuture<String> waiter =
        startBlocked("SELECT pg_advisory_lock(2), pg_advisory_xact_lock(1)");
    session.execute("CREATE TABLE unrelated (id int)");
    session.execute("SELECT pg_advisory_unlock(1)");

    assertThat(waiter.join()).isEqualTo("00000");
  }
}
