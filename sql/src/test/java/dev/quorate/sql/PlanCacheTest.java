package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.transaction.Transaction;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A plan's column list is one instance for as long as the plan lasts, which identifies the plan.
 */
class PlanCacheTest extends DatabaseTest {
  private static final String QUERY = "SELECT * FROM t";

  @BeforeEach
  void createTable() {
    session.execute("CREATE TABLE t AS SELECT 1 AS a");
  }

  @Test
  void sessionsShareAPlanUntilItExpires() {
    session.execute("CREATE TABLE u (a int)");
    String join = "SELECT * FROM t JOIN u USING (a)";
    database.setClockOffset(Duration.ofHours(1));
    List<?> columns = session.execute(join).columns;
    database.setClockOffset(Duration.ZERO);
    assertThat((Object) other.execute(join).columns).isSameAs(columns);
    database.setClockOffset(Duration.ofHours(2));
    assertThat((Object) other.execute(join).columns).isNotSameAs(columns).isEqualTo(columns);
  }

  @Test
  void planThatKeepsProvingLongSkipsMostAttemptsUntilOneIsShort() {
    session.execute(
        "CREATE TABLE u (a int PRIMARY KEY); INSERT INTO u SELECT generate_series(1, 900)");
    SqlStatement count =
        database.getEngine().prepare("SELECT count(*) FROM u WHERE a <= $1", new int[0]);
    assertThat(countNonBlockingScans(count, 900, 36)).isEqualTo(4 + 2);
    assertThat(countNonBlockingScans(count, 9, 36)).isEqualTo(36 - 15);
    assertThat(countNonBlockingScans(count, 900, 4)).isEqualTo(4);
  }

  private int countNonBlockingScans(SqlStatement count, long rowCount, int executionCount) {
    AtomicInteger scanCount = new AtomicInteger();
    session.setTransactionDecorator(transaction ->
        (Transaction)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Transaction.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("scan") && !transaction.isBlocking()) {
                    scanCount.incrementAndGet();
                  }
                  return MethodHandles.lookup()
                      .unreflect(method)
                      .bindTo(transaction)
                      .invokeWithArguments(arguments);
                }));
    for (int execution = 0; execution < executionCount; execution++) {
      assertThat(session.execute(count, rowCount).formatRows()).containsExactly("" + rowCount);
    }
    return scanCount.get();
  }

  @Test
  void planSurvivesChangesOfOtherTables() {
    session.execute("CREATE TABLE p (a int PRIMARY KEY) PARTITION BY LIST (a); CREATE ROLE reader");
    session.execute("GRANT SELECT ON t TO reader");
    other.execute("SET ROLE reader");
    List<?> columns = session.execute(QUERY).columns;
    List<?> readerColumns = other.execute(QUERY).columns;
    for (String change :
        List.of(
            "CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)",
            "CREATE INDEX ON p (a)",
            "TRUNCATE p",
            "ALTER TABLE p DETACH PARTITION p1",
            "ALTER TABLE p1 RENAME TO p2",
            "DROP TABLE p2")) {
      session.execute(change);
      assertThat((Object) session.execute(QUERY).columns).as(change).isSameAs(columns);
      assertThat((Object) other.execute(QUERY).columns).as(change).isSameAs(readerColumns);
    }
  }

  @Test
  void planEndsWithAChangeOfANameThatItLookedUp() {
    session.execute("CREATE SCHEMA s; SET search_path = s, public");
    String oidQuery = "SELECT relnamespace::regnamespace FROM pg_class WHERE oid = 't'::regclass";
    String typeQuery = "SELECT to_json(NULL::t) IS NULL, to_json(ROW(3)::t)";
    assertThat(session.query(QUERY)).containsExactly("1");
    assertThat(session.query(oidQuery)).containsExactly("public");
    assertThat(session.query(typeQuery)).containsExactly("t|{\"a\":3}");

    session.execute("CREATE TABLE s.t AS SELECT 2 AS b");

    assertThat(session.query(QUERY)).containsExactly("2");
    assertThat(session.query(oidQuery)).containsExactly("s");
    assertThat(session.query(typeQuery)).containsExactly("t|{\"b\":3}");
  }

  @Test
  void planOfAPartitionedTableOrItsDefaultPartitionEndsWithANewPartition() {
    session.execute(
        """
        CREATE TABLE p (a int, b int) PARTITION BY LIST (a);
        CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1) PARTITION BY LIST (b);
        CREATE TABLE p1_default PARTITION OF p1 DEFAULT\
        """);
    String insert = "INSERT INTO p1_default VALUES (1, 2)";
    session.execute(insert);
    session.execute("DELETE FROM p");
    assertThat(session.query("SELECT b FROM p")).isEmpty();

    session.execute("CREATE TABLE p12 PARTITION OF p1 FOR VALUES IN (2)");
    session.execute("INSERT INTO p12 VALUES (1, 2)");

    assertThat(session.query("SELECT b FROM p")).containsExactly("2");
    assertThatThrownBy(() -> session.execute(insert)).hasMessageContaining("partition constraint");
  }

  @Test
  void planOfASystemCatalogShowsNewTables() {
    String query = "SELECT count(*) FROM information_schema.tables WHERE table_name LIKE 'new%'";
    assertThat(session.query(query)).containsExactly("0");
    session.execute("CREATE TABLE new_table ()");
    assertThat(session.query(query)).containsExactly("1");
  }

  @Test
  void uncommittedSchemaChangeAffectsOnlyItsOwnTransaction() {
    session.execute("BEGIN; ALTER TABLE t ADD b int DEFAULT 2");
    assertThat(session.query(QUERY)).containsExactly("1|2");
    assertThat(other.query(QUERY)).containsExactly("1");
    session.execute("COMMIT");
    assertThat(other.query(QUERY)).containsExactly("1|2");
  }

  @Test
  void planIsSpecificToItsSearchPathRoleAndTimeZone() {
    session.execute("CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 2; CREATE ROLE guest");
    String noon = "SELECT extract(epoch FROM '1970-01-01 12:00'::timestamptz)::int";
    assertThat(session.query(QUERY)).containsExactly("1");
    assertThat(session.query(noon)).containsExactly("43200");

    session.execute("SET search_path = s");
    assertThat(session.query(QUERY)).containsExactly("2");
    other.execute("SET TIME ZONE 'Asia/Tokyo'");
    assertThat(other.query(noon)).containsExactly("10800");
    assertThatThrownBy(() -> database.connect("guest").execute(QUERY))
        .hasMessage("permission denied for table t");
  }
}
