package dev.quorate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.sequences.Sequences;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ObjectIdExhaustionTest extends DatabaseTest {
  @BeforeEach
  void exhaustObjectIds() {
    session.execute("CREATE TABLE ledger (id serial)");
    Transaction transaction = database.getStorage().begin(Isolation.READ_COMMITTED);
    transaction.runStatement(() -> {
      transaction.setSequenceState(
          Sequences.OBJECT_ID_SEQUENCE, new SequenceState(Integer.MAX_VALUE, true));
      return null;
    });
    transaction.commit().join();
  }

  @Test
  void errorNamesTheLimitAndExistingTablesStayWritable() {
    assertThatThrownBy(() -> session.execute("CREATE TABLE job ()"))
        .hasMessageContaining("all object IDs");
    assertThat(session.getSqlState("CREATE TEMP TABLE job ()")).isEqualTo("54000");
    assertThat(session.query("INSERT INTO ledger DEFAULT VALUES RETURNING id"))
        .containsExactly("1");
  }

  @Test
  @ExpectedToFail("object IDs do not wrap around")
  void newTableGetsAnUnusedId() {
    assertThat(session.execute("CREATE TABLE job ()").tag).isEqualTo("CREATE TABLE");
  }
}
