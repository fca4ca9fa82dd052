package dev.quorate.sql.ddl;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.management.ThreadMXBean;
import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.error.SqlException;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that drops many objects finds their dependents through {@link DependentIndex}. */
class LargeDropTest extends DatabaseTest {
  @ParameterizedTest
  @ValueSource(strings = {"used", "_used", "\"Used 2024-01\"", "\"it's\"", "\"?\""})
  void findsTheSameDependentsAsASmallDrop(String name) {
    createPartitionedTable(120);
    session.execute(
        """
        CREATE TABLE %1$s (id int);
        CREATE TABLE by_type (value %1$s, array_value %1$s[]);
        CREATE TABLE by_name (a oid DEFAULT '%2$s'::regclass, b oid CHECK (b <> '%2$s'::regclass));
        CREATE INDEX ON by_name (a) WHERE a <> '%2$s'::regclass;
        CREATE VIEW by_reference AS SELECT id FROM %1$s;
        CREATE VIEW by_cast AS SELECT NULL::%1$s[] IS NULL AS result;
        CREATE TYPE by_attribute AS (value %1$s);
        CREATE DOMAIN by_base AS %1$s;
        CREATE DOMAIN by_check AS oid CHECK (VALUE <> '%2$s'::regclass);
        CREATE TRIGGER by_condition BEFORE UPDATE ON by_name FOR EACH ROW
          WHEN (NEW.a = '%2$s'::regclass) EXECUTE FUNCTION suppress_redundant_updates_trigger()
        """
            .formatted(name, name.replace("'", "''")));

    String expectedDetail = getDropErrorDetail(name);
    assertThat(expectedDetail.lines()).hasSize(11);
    assertThat(getDropErrorDetail("event, " + name)).isEqualTo(expectedDetail);
    session.execute("DROP TABLE event, " + name + " CASCADE");
    assertThat(session.query("SELECT count(*) FROM pg_trigger")).containsExactly("0");
  }

  /** Allocation measures the work independently of the host's load. */
  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE event", "ALTER TABLE event ADD note text; DROP TABLE event"})
  void workIsLinearInThePartitionCount(String script) {
    long smallBytes = measureDropAllocationBytes(100, script);
    assertThat(measureDropAllocationBytes(800, script)).isLessThan(2 * 8 * smallBytes);
  }

  private long measureDropAllocationBytes(int partitionCount, String script) {
    createPartitionedTable(partitionCount);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    session.execute(script);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private void createPartitionedTable(int partitionCount) {
    session.execute(
        """
        CREATE TABLE event (id int PRIMARY KEY, amount int DEFAULT 1 CHECK (amount > 0))
          PARTITION BY LIST (id);
        CREATE TRIGGER suppress BEFORE UPDATE ON event FOR EACH ROW
          EXECUTE FUNCTION suppress_redundant_updates_trigger();
        """
            + IntStream.range(0, partitionCount)
                .mapToObj(
                    "CREATE TABLE event_%1$d PARTITION OF event FOR VALUES IN (%1$d)"::formatted)
                .collect(joining(";")));
  }

  private String getDropErrorDetail(String names) {
    return catchThrowableOfType(SqlException.class, () -> session.execute("DROP TABLE " + names))
        .getFields()
        .get(SqlException.Field.DETAIL);
  }
}
