package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Leaves a few MiB of the budget and nearly all of the heap free, so only the budget can refuse a
 * growth. Each value by itself fits.
 */
@Tag("own-jvm")
@Timeout(120)
class MemoryGrowthTest {
  private static final MemoryBudget BUDGET = MemoryBudget.PROCESS;
  private static final int FREE_BYTES = 8 << 20;
  private static final int COLUMN_COUNT = 40;

  /** It has 600 KB as {@code char(3000)[]}. */
  private static final String ARRAY_TEXT = "{" + "a,".repeat(199) + "a}";

  @FunctionalInterface
  interface Load {
    String run(WireClient client, int count) throws IOException;
  }

  /** {@code load} fits with a count of 1, and not with {@code refusedCount}. */
  record Growth(String name, String setup, int refusedCount, Load load) {
    static Growth ofQuery(String name, String setup, int refusedCount, IntFunction<String> sql) {
      return new Growth(
          name, setup, refusedCount, (client, count) -> client.query(sql.apply(count)));
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private final MemoryReservation statements = BUDGET.createReservation(MemoryUse.STATEMENTS, null);
  private final MemoryReservation sessions = BUDGET.createReservation(MemoryUse.SESSIONS, null);
  private TestCluster cluster;
  private WireClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    client = new WireClient(cluster.getPort(FOLLOWER));
  }

  @AfterEach
  void stopClusterAndCheckForLeaks() throws Exception {
    statements.close();
    sessions.close();
    client.close();
    waitUntil(
        () -> Arrays.stream(MemoryUse.values()).allMatch(use -> BUDGET.getUsedBytes(use) == 0));
    cluster.close();
  }

  static Stream<Growth> listGrowths() {
    String table = "CREATE TABLE t (" + join(COLUMN_COUNT, "c%d char(3000)[]", ",") + ")";
    String call = "SELECT f(%d, repeat('x', 100000))";
    return Stream.of(
        Growth.ofQuery(
            "arguments",
            createFunction("BEGIN IF n = 0 THEN RETURN 0; END IF; RETURN f(n - 1, s || n); END"),
            200,
            call::formatted),
        Growth.ofQuery(
            "arguments of an SQL function",
            "CREATE FUNCTION f(n int, s text) RETURNS int LANGUAGE sql AS 'SELECT CASE n WHEN 0 THEN 0 ELSE f(n - 1, s || n) END'",
            200,
            call::formatted),
        Growth.ofQuery(
            "field of a variable",
            createFunction(
                "DECLARE r record; BEGIN SELECT 1, s || n, 2, 3, 4 INTO r; IF n = 0 THEN RETURN 0; END IF; RETURN f(n - 1, s); END"),
            200,
            call::formatted),
        Growth.ofQuery(
            "pending operands",
            createFunction(
                "BEGIN IF n = 0 THEN RETURN 0; END IF; RETURN length(left(s || n, f(n - 1, s))); END"),
            200,
            call::formatted),
        Growth.ofQuery(
            "pending operands beside consumed ones",
            createFunction(
                "BEGIN IF n = 0 THEN RETURN 0; END IF; RETURN length(left(s || n, length(s || 1) * f(0, s) + f(n - 1, s))); END"),
            200,
            call::formatted),
        ofRecursion(
            "array of FOREACH", "FOREACH item IN ARRAY %s LOOP RETURN f(n - 1, s); END LOOP;"),
        ofRecursion("left operand", "RETURN cardinality(%s || f(n - 1, s)::text);"),
        ofRecursion("compared operand", "RETURN (%s = ARRAY[f(n - 1, s)::text])::int;"),
        ofRecursion("earlier argument", "RETURN length(concat(%s, 1, f(n - 1, s)));"),
        ofRecursion(
            "input of a query loop",
            "FOR item IN SELECT left(t, 1) FROM unnest(string_to_array(s || n, 'y')) t LOOP RETURN f(n - 1, s); END LOOP;"),
        Growth.ofQuery(
            "variables of a block",
            "",
            200,
            count ->
                "DO $$ DECLARE n int := 1; "
                    + join(count, "v%d text := repeat('x', 100000 + n);", "")
                    + " BEGIN END $$"),
        new Growth(
            "text COPY",
            table,
            COLUMN_COUNT,
            (client, count) ->
                copy(
                    client,
                    count,
                    "",
                    (join(count, ARRAY_TEXT, "\t") + "\n").getBytes(StandardCharsets.UTF_8))),
        new Growth("binary COPY", table, COLUMN_COUNT, MemoryGrowthTest::copyBinaryRow),
        new Growth("parameters", "", COLUMN_COUNT, MemoryGrowthTest::bindNumerics),
        Growth.ofQuery(
            "literals",
            table,
            COLUMN_COUNT,
            count -> "INSERT INTO t VALUES (" + join(count, "'" + ARRAY_TEXT + "'", ",") + ")"),
        Growth.ofQuery(
            "assignment casts",
            table,
            COLUMN_COUNT,
            count ->
                "INSERT INTO t SELECT "
                    + join(count, "a", ",")
                    + " FROM (SELECT array_fill('a'::text, ARRAY[n]) a FROM generate_series(200, 200) n OFFSET 0) s"),
        ofExpressions("INSERT", "", "INSERT INTO w VALUES (1, %s)", "%2$s"),
        ofExpressions("VALUES", "", "INSERT INTO w VALUES (1, %1$s), (2, %1$s)", "%2$s"),
        ofExpressions("UPDATE", "", "UPDATE w SET %s", "c%d = %s"),
        ofExpressions(
            "partitioned UPDATE",
            "PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF w DEFAULT",
            "UPDATE w SET id = 1, %s",
            "c%d = %s"),
        ofExpressions("aggregate arguments", "", "SELECT %s FROM w", "count(%2$s)"),
        ofExpressions("type changes", "", "ALTER TABLE w %s", "ALTER c%d TYPE text USING %s"),
        Growth.ofQuery(
            "fields of a row literal",
            table,
            COLUMN_COUNT,
            count ->
                "SELECT s::t IS NULL FROM unnest(ARRAY['("
                    + join(count, '"' + ARRAY_TEXT + '"', ",")
                    + ",".repeat(COLUMN_COUNT - count)
                    + ")']) s"),
        Growth.ofQuery(
            "fields from JSON",
            table,
            COLUMN_COUNT,
            count ->
                "SELECT 1 FROM json_populate_record(NULL::t, '{"
                    + join(count, "\"c%d\": \"" + ARRAY_TEXT + '"', ",")
                    + "}')"),
        Growth.ofQuery(
            "GIN tokens",
            // Equal elements give one entry, so the transaction stays small.
            "CREATE TABLE t (a int[]); CREATE INDEX ON t USING gin (" + join(16, "a", ",") + ")",
            20_000,
            "INSERT INTO t VALUES (array_fill(1, ARRAY[%d]))"::formatted));
  }

  /** {@code format} takes an array of 100 KB, which is in no variable and no function's result. */
  private static Growth ofRecursion(String name, String format) {
    String array = "ARRAY(SELECT repeat('x', 1000 + i) FROM generate_series(1, 100) i)";
    return Growth.ofQuery(
        name,
        createFunction(
            "DECLARE item text; BEGIN IF n = 0 THEN RETURN 0; END IF; "
                + format.formatted(array)
                + " END"),
        200,
        "SELECT f(%d, repeat('x', 100000))"::formatted);
  }

  /** {@code itemFormat} takes the number of a column and an expression for a large value. */
  private static Growth ofExpressions(
      String name, String tableSuffix, String format, String itemFormat) {
    return Growth.ofQuery(
        name,
        "CREATE TABLE w (id int, %s) %s; INSERT INTO w VALUES (0)"
            .formatted(join(COLUMN_COUNT, "c%d text", ","), tableSuffix),
        COLUMN_COUNT,
        count ->
            format.formatted(
                IntStream.range(0, count)
                    .mapToObj(
                        column -> itemFormat.formatted(column, "repeat(md5(random()::text), 3000)"))
                    .collect(Collectors.joining(","))));
  }

  @ParameterizedTest
  @MethodSource("listGrowths")
  void budgetRefusesGrowth(Growth growth) throws IOException {
    assertThat(client.query(growth.setup())).doesNotContain("E(");
    statements.forceResize(BUDGET.getCapacityBytes() - FREE_BYTES);

    assertThat(growth.load().run(client, 1)).doesNotContain("E(");
    assertThat(growth.load().run(client, growth.refusedCount())).endsWith("E(53200) Z(I)");
    statements.close();
    assertThat(growth.load().run(client, growth.refusedCount())).doesNotContain("E(");
  }

  @Test
  void sharedArgumentsAndGarbageOfFinishedCallsAreNotSummed() throws IOException {
    client.query(
        createFunction(
            "BEGIN IF n = 0 THEN RETURN length(s || n); END IF; RETURN f(n - 1, s); END"));
    statements.forceResize(BUDGET.getCapacityBytes() - FREE_BYTES);

    assertThat(client.query("SELECT f(200, repeat('x', 100000))")).contains("D(100001)");
    assertThat(
            client.query(
                "SELECT max(f(0, repeat('x', 100000 + n))) FROM generate_series(1, 300) n"))
        .contains("D(100301)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "digest := md5(lower(s)); RETURN f(n - 1, s);",
        "PERFORM lower(s); RETURN f(n - 1, s);",
        "IF lower(s) <> '' THEN RETURN f(n - 1, s); END IF;",
        "RETURN length(md5(lower(s) || upper(s))) * f(n - 1, s);",
        "texts := ARRAY[s, digest]; RETURN f(n - 1, s);",
        "SELECT s AS body, n INTO fields; RETURN f(n - 1, s);"
      })
  void garbageAndSharedElementsOfActiveCallsAreNotSummed(String body) throws IOException {
    client.query(
        createFunction(
            "DECLARE digest text; texts text[]; fields record; BEGIN IF n = 0 THEN RETURN 0; END IF; "
                + body
                + " END"));
    statements.forceResize(BUDGET.getCapacityBytes() - FREE_BYTES);

    assertThat(client.query("SELECT f(200, repeat('X', 100000))")).contains("D(0)");
  }

  @Test
  void sharedJsonbNodesAreNotSummed() throws IOException {
    statements.forceResize(BUDGET.getCapacityBytes() - FREE_BYTES);

    assertThat(
            client.query(
                "DO $$ DECLARE document jsonb := (SELECT jsonb_build_object('a', jsonb_agg(n)) FROM generate_series(1, 5000) n); "
                    + join(50, "v%d jsonb := document -> 'a';", "")
                    + " label text; BEGIN FOR n IN 1..100000 LOOP label := 'x' || n; END LOOP; END $$"))
        .isEqualTo("C(DO) Z(I)");
  }

  @Test
  void channelsThatSavepointsKeepAreRefusedPastTheShare() throws IOException {
    sessions.forceResize(BUDGET.getCapacityBytes() / 4 / 4 * 3 - FREE_BYTES);
    client.query("BEGIN READ ONLY");
    assertThat(client.query(join(500, "LISTEN a%d;", ""))).doesNotContain("E(");
    assertThat(client.query("SAVEPOINT s;".repeat(500))).doesNotContain("E(");

    assertThat(client.query(join(500, "SAVEPOINT s; LISTEN b%d;", ""))).endsWith("E(53200) Z(E)");
    assertThat(client.query("ROLLBACK")).isEqualTo("C(ROLLBACK) Z(I)");
  }

  @Test
  void temporaryDefinitionsAreReservedOnBothNodesAndRefusedPastTheShare() throws Exception {
    client.query("CREATE TABLE survey (" + join(1000, "answer_%d text", ",") + ")");
    assertThat(client.query("CREATE TEMP TABLE a (LIKE survey)")).doesNotContain("E(");
    // A column takes over 100 bytes on each node.
    waitUntil(() -> BUDGET.getUsedBytes(MemoryUse.SESSIONS) > 200_000);

    sessions.forceResize(BUDGET.getCapacityBytes() / 4 / 4 * 3);
    assertThat(client.query("CREATE TEMP TABLE b (id int)")).isEqualTo("E(53200) Z(I)");
    assertThat(client.query("TABLE b")).isEqualTo("E(42P01@7) Z(I)");
    assertThat(client.query("TRUNCATE a; DISCARD TEMP")).doesNotContain("E(");
    waitUntil(() -> BUDGET.getUsedBytes(MemoryUse.SESSIONS) == sessions.getSizeBytes());
    assertThat(client.query("CREATE TEMP TABLE b (id int)")).doesNotContain("E(");
  }

  @Test
  void sessionEndsIfTheCoordinatorCannotKeepItsSettings() throws Exception {
    client.query("CREATE TABLE t (id int); SET quorate.local_execution = off");
    client.query("SET app.note = '" + "x".repeat(40_000) + "'");
    waitUntil(() -> BUDGET.getUsedBytes(MemoryUse.SESSIONS) > 0);
    sessions.forceResize(BUDGET.getCapacityBytes() / 4);

    assertThat(client.query("INSERT INTO t VALUES (1)")).isEqualTo("E(57P01) EOF");
  }

  private static String createFunction(String body) {
    return "CREATE FUNCTION f(n int, s text) RETURNS int LANGUAGE plpgsql AS $$ " + body + " $$";
  }

  private static String join(int count, String format, String separator) {
    return IntStream.range(0, count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(separator));
  }

  private static String copy(WireClient client, int columnCount, String options, byte[] data)
      throws IOException {
    client.add('Q', "COPY t (" + join(columnCount, "c%d", ",") + ") FROM STDIN " + options).flush();
    client.readUntil('G');
    client.add('d', (Object) data).add('c').flush();
    return client.readUntil('Z');
  }

  private static String copyBinaryRow(WireClient client, int columnCount) throws IOException {
    int elementCount = 200;
    int bpcharOid = 1042;
    ByteBuf data = Unpooled.buffer();
    data.writeBytes("PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1))
        .writeLong(0)
        .writeShort(columnCount);
    for (int column = 0; column < columnCount; column++) {
      data.writeInt(5 * Integer.BYTES + elementCount * (Integer.BYTES + 1));
      data.writeInt(1).writeInt(0).writeInt(bpcharOid).writeInt(elementCount).writeInt(1);
      for (int element = 0; element < elementCount; element++) {
        data.writeInt(1).writeByte('a');
      }
    }
    return copy(client, columnCount, "(FORMAT binary)", ByteBufUtil.getBytes(data));
  }

  private static String bindNumerics(WireClient client, int count) throws IOException {
    byte[] value = ("{" + "1e2000,".repeat(499) + "1}").getBytes(StandardCharsets.UTF_8);
    List<Object> fields = new ArrayList<>(List.of("", "", (short) 0, (short) count));
    Collections.nCopies(count, List.of(value.length, value)).forEach(fields::addAll);
    fields.add((short) 0);
    String sum =
        IntStream.rangeClosed(1, count)
            .mapToObj("cardinality($%d::numeric[])"::formatted)
            .collect(Collectors.joining(" + "));
    return client.parse("", "SELECT " + sum).add('B', fields.toArray()).execute("", 0).sync();
  }
}
