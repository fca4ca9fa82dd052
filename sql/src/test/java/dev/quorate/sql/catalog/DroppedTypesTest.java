package dev.quorate.sql.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import org.junit.jupiter.api.Test;

class DroppedTypesTest extends DatabaseTest {
  @Test
  void catalogThatLacksAUsedEnumOpensWithItsRows() {
    session.execute(
        """
        CREATE TYPE state AS ENUM ('open');
        CREATE TABLE parcel (id int PRIMARY KEY);
        INSERT INTO parcel VALUES (1);
        CREATE INDEX by_state ON parcel ((CASE WHEN id > 0 THEN 'open'::state END));
        CREATE VIEW states AS SELECT '{open}'::_state
        """);
    int typeOid = readCatalog().list(EnumType.class).getFirst().oid();
    Transaction transaction = database.getStorage().begin(Isolation.READ_COMMITTED);
    transaction.runStatement(() -> {
      transaction.lockSchema();
      transaction.delete(KeySpace.CATALOG.getPrefix(typeOid));
      transaction.put(
          CatalogStore.STAMP_KEY,
          CatalogChangeLog.createUnloggedStamp().getBytes(US_ASCII),
          ColumnMasks.ALL);
      transaction.markSchemaChanged();
      return null;
    });
    transaction.commit().join();
    database.failOver();

    session.execute("INSERT INTO parcel VALUES (2)");
    assertThat(session.query("TABLE parcel")).containsExactly("1", "2");
    assertThat(session.getSqlState("TABLE states")).isEqualTo("42704");
    session.execute("DROP VIEW states; CREATE TABLE by_state AS SELECT 3");
    database.failOver();
    assertThat(session.query("TABLE by_state")).containsExactly("3");
  }
}
