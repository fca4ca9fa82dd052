package dev.quorate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogStoreTest extends DatabaseTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
  void snapshotThatAdvancesDuringALoadCachesNoMixedCatalog(int scanCount) {
    Transaction first = replaceTable();
    Transaction second = replaceTable();
    Transaction third = replaceTable();
    CatalogStore store = new CatalogStore(List.of());
    listTables(store, first);
    Transaction advancing = advanceAfterScans(second, third, scanCount, new AtomicInteger());

    Catalog catalog =
        second.runStatement(() -> third.runStatement(() -> store.getCatalog(advancing)));

    assertThat(catalog.list(Table.class)).extracting(Table::name).containsExactly("replaced");
    int expectedOid = listTables(new CatalogStore(List.of()), second).getFirst().oid();
    assertThat(listTables(store, second)).extracting(Table::oid).containsExactly(expectedOid);
    List.of(first, second, third).forEach(Transaction::rollback);
  }

  @Test
  void readersOfOlderSchemasDoNotEvictTheNewestCatalog() {
    List<Transaction> readers = List.of(replaceTable(), replaceTable(), replaceTable());
    CatalogStore store = new CatalogStore(List.of());
    readers.reversed().forEach(reader -> listTables(store, reader));

    for (Transaction reader : List.of(readers.getLast(), readers.getFirst())) {
      AtomicInteger scanCount = new AtomicInteger();
      reader.runStatement(() -> store.getCatalog(countScans(reader, scanCount)));
      assertThat(scanCount).hasValue(0);
    }
    readers.forEach(Transaction::rollback);
  }

  @Test
  void storeThatSawTheInitialCatalogForgetsADroppedBuiltInObject(@TempDir Path directory) {
    try (TestDatabase fresh = new TestDatabase(directory, ClusterVersion.V1);
        TestSession client = fresh.connect()) {
      client.execute("SELECT 1");
      fresh.switchEngine();
      client.execute("DROP SCHEMA public");
      fresh.switchEngine();

      assertThat(client.getSqlState("CREATE TABLE public.ledger ()")).isEqualTo("3F000");
    }
  }

  @Test
  void concurrentChangesCannotExceedTheLimitTogether() {
    CatalogStore store =
        new CatalogStore(List.of(), readCatalog().getDigests().sizeBytes() + 1_500);
    List<Transaction> transactions = new ArrayList<>();
    for (int oid : new int[] {Catalog.PUBLIC_SCHEMA_OID, Catalog.BOOTSTRAP_ROLE_OID}) {
      Transaction transaction = database.getStorage().begin(Isolation.READ_COMMITTED);
      transactions.add(transaction);
      transaction.runStatement(() -> {
        CatalogEditor editor = store.startEditing(transaction, session.getState());
        editor.setComment(oid, 0, "x".repeat(1_000));
        editor.publish();
        editor.checkGrowth();
        return null;
      });
    }

    commit(store, transactions.getFirst());
    assertThatThrownBy(() -> commit(store, transactions.getLast()))
        .hasMessageContaining("the limit is");
    transactions.getLast().rollback().join();
  }

  private static void commit(CatalogStore store, Transaction transaction) {
    transaction.runStatement(() -> {
      store.prepareCommit(transaction);
      return null;
    });
    transaction.commit().join();
  }

  private static List<Table> listTables(CatalogStore store, Transaction reader) {
    return reader.runStatement(() -> store.getCatalog(reader)).list(Table.class);
  }

  /** Returns a reader whose snapshot ends with the replacement. */
  private Transaction replaceTable() {
    session.execute("DROP TABLE IF EXISTS replaced");
    session.execute("CREATE TABLE replaced (id int)");
    Transaction reader = database.getStorage().getDatabase().beginReadOnly(Isolation.SERIALIZABLE);
    assertThat(reader.runStatement(reader::getSchemaVersion)).isNotNegative();
    return reader;
  }

  private static Transaction countScans(Transaction reader, AtomicInteger startedCount) {
    return advanceAfterScans(reader, reader, 0, startedCount);
  }

  private static Transaction advanceAfterScans(
      Transaction before, Transaction after, int scanCount, AtomicInteger startedCount) {
    return (Transaction)
        Proxy.newProxyInstance(
            Transaction.class.getClassLoader(),
            new Class<?>[] {Transaction.class},
            (_, method, arguments) -> {
              if (method.getName().equals("scanWithoutValidation")) {
                startedCount.incrementAndGet();
              }
              return method.invoke(startedCount.get() > scanCount ? after : before, arguments);
            });
  }
}
