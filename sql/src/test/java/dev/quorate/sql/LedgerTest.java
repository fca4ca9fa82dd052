package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerTest {
  private static final Path LEDGER = Path.of("../benchmarks/ledger");

  @Test
  void keepsTheLedgerInvariantsAcrossAFailover(@TempDir Path directory) throws IOException {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      session.execute(Files.readString(LEDGER.resolve("schema.sql")));
      session.execute(
          """
          INSERT INTO warehouse (id, name, unit_rate) SELECT n, 'w' || n, 100 + n FROM generate_series(1, 10) AS n;
          INSERT INTO inventory (warehouse_id, sku, on_hand) SELECT 1 + n / 20, 1 + n % 20, 1000000000 FROM generate_series(0, 199) AS n;
          INSERT INTO account (id) SELECT n FROM generate_series(1, 100) AS n;
          ANALYZE;
          BEGIN
          """);
      String id =
          session
              .query(
                  "INSERT INTO shipment (customer_id, location_id, sku, quantity, manifest) VALUES (1, 2, 3, 4, rpad('ref=' || md5(7::text), 300, ';dry')) RETURNING id")
              .getFirst();
      session.execute(
          """
          INSERT INTO shipment_event (shipment_id, event_number, warehouse_id, kind) VALUES (:id, 1, 2, 'dispatched');
          INSERT INTO ledger_entry (shipment_id, leg, account_id, amount) VALUES (:id, 1, 1, -408), (:id, 2, 99, 408);
          UPDATE inventory SET on_hand = on_hand - 4, staged = staged + 4 WHERE warehouse_id = 2 AND sku = 3;
          UPDATE account SET balance = balance - 408 WHERE id = 1;
          UPDATE account SET balance = balance + 408 WHERE id = 99;
          """
              .replace(":id", id));
      String transactionId = session.query("SELECT pg_current_xact_id()").getFirst();
      session.execute("COMMIT");

      database.failOver();

      assertThat(id).isEqualTo("1000000000001");
      assertThat(session.query("SELECT pg_xact_status('" + transactionId + "')"))
          .containsExactly("committed");
      assertThat(
              session.query(
                  "SELECT quantity, event_count FROM shipment WHERE customer_id = 1 FOR UPDATE"))
          .containsExactly("4|1");
      assertThat(session.getSqlState("UPDATE inventory SET on_hand = -1")).isEqualTo("23514");
      assertThat(database.getEngine().parse(Files.readString(LEDGER.resolve("check.sql"))))
          .filteredOn(statement -> statement.getKind() == StatementKind.READ)
          .hasSize(8)
          .allSatisfy(
              check -> assertThat(session.execute(check).rows.getFirst().get(1)).isEqualTo("0"));
    }
  }
}
