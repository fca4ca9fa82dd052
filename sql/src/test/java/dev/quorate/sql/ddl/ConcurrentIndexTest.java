package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** CREATE INDEX CONCURRENTLY beside open writers. */
class ConcurrentIndexTest extends DatabaseTest {
  @BeforeEach
  void createTable() {
    session.execute(
        """
        CREATE TABLE parcel (id int PRIMARY KEY, code text);
        INSERT INTO parcel VALUES (1, '1'), (2, 'x'), (3, 'y')
        """);
  }

  @Test
  void rowOnWhichABuildFailedCanBeCorrectedOrDeleted() {
    assertThat(session.getSqlState("CREATE INDEX CONCURRENTLY by_code ON parcel ((code::int))"))
        .isEqualTo("22P02");

    session.execute("UPDATE parcel SET code = '2' WHERE id = 2; DELETE FROM parcel WHERE id = 3");

    assertThat(session.query("REINDEX INDEX by_code; SELECT id FROM parcel WHERE code::int = 2"))
        .containsExactly("2");
  }
}
