package dev.quorate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.LocalTransaction;
import dev.quorate.transaction.Transaction;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogReadIdTest {
  /** The coordinator that validates these IDs may run an earlier release. */
  @Test
  void localTransactionRecordsOnlyReleasedIds() {
    List<Long> ids = new ArrayList<>();
    Transaction transaction =
        (Transaction)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LocalTransaction.class},
                (_, _, arguments) -> ids.add((Long) arguments[0]));

    CatalogReads.recordSchemaRow(transaction, "a");
    CatalogReads.recordRelationRows(transaction, "a", "b");

    assertThat(ids).containsExactly(Long.MIN_VALUE | 'a', Long.MIN_VALUE | 'b');
  }
}
