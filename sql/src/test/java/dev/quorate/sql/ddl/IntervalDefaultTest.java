package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.api.Test;

class IntervalDefaultTest extends DatabaseTest {
  /** PostgreSQL 15 prints {@code -2562047788:00:54.775808}, which it rejects as input. */
  @Test
  void minimumTimeIsPrintedAsTyped() {
    session.execute("CREATE TABLE plan (term interval DEFAULT '-9223372036854775808 us')");

    assertThat(session.query("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef"))
        .containsExactly("'-9223372036854775808 us'::interval");
  }
}
