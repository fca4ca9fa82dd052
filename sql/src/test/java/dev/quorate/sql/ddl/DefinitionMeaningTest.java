package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A schema change keeps the meaning of every kind of stored definition, or is refused. */
class DefinitionMeaningTest extends DatabaseTest {
  /** {@code definition} stores the integer expression %s, whose value {@code query} returns. */
  record Holder(String definition, String query) {}

  /** {@code expression} is 2 before {@code changes}, and would then be invalid or another value. */
  private record Change(String expression, List<String> changes) {}

  private static final String SETUP =
      """
      CREATE TYPE state AS ENUM ('open', 'paid');
      CREATE TYPE size AS (height int, width int);
      CREATE TYPE parcel AS (state state, size size);
      CREATE FUNCTION get_rank(value anyenum) RETURNS int LANGUAGE sql IMMUTABLE
        AS 'SELECT cardinality(enum_range(NULL, value))';
      CREATE FUNCTION get_width(value size) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT value.width';
      CREATE FUNCTION get_size() RETURNS size LANGUAGE plpgsql IMMUTABLE
        AS 'DECLARE result size; BEGIN result := json_populate_record(result, json_object(ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = ''size''::regclass AND NOT attisdropped ORDER BY attnum), ARRAY(SELECT attnum::text FROM pg_attribute WHERE attrelid = ''size''::regclass AND NOT attisdropped ORDER BY attnum))); RETURN result; END';
      CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
      """;

  private static final String INSERT = "INSERT INTO item VALUES (2) RETURNING id";

  private static final List<Holder> HOLDERS =
      List.of(
          new Holder(
              "CREATE TABLE item (id int DEFAULT %s)",
              "INSERT INTO item DEFAULT VALUES RETURNING id"),
          new Holder(
              "CREATE TABLE item (id int, n int GENERATED ALWAYS AS (%s) STORED)",
              "INSERT INTO item VALUES (0) RETURNING n"),
          new Holder("CREATE TABLE item (id int CHECK (id = %s))", INSERT),
          new Holder(
              "CREATE TABLE item (id int); CREATE UNIQUE INDEX ON item (id) WHERE id <> %s",
              INSERT),
          new Holder(
              "CREATE TABLE item (id int) PARTITION BY LIST ((id - %s)); CREATE TABLE part PARTITION OF item FOR VALUES IN (0)",
              INSERT),
          new Holder(
              "CREATE TABLE item (id int); CREATE TRIGGER skips BEFORE INSERT ON item FOR EACH ROW WHEN (NEW.id <> %s) EXECUTE FUNCTION skip_row()",
              INSERT),
          new Holder(
              "CREATE TABLE item (id int); ALTER TABLE item ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON item USING (id = %s); CREATE ROLE clerk; GRANT ALL ON item TO clerk; CREATE FUNCTION add_item() RETURNS int LANGUAGE sql SECURITY DEFINER AS '"
                  + INSERT
                  + "'; ALTER FUNCTION add_item OWNER TO clerk",
              "SELECT add_item()"),
          new Holder("CREATE DOMAIN code AS int CHECK (VALUE = %s)", "SELECT 2::code"),
          new Holder(
              "CREATE DOMAIN code AS int DEFAULT %s; CREATE TABLE item (id code)",
              "INSERT INTO item DEFAULT VALUES RETURNING id"),
          new Holder("CREATE VIEW shown AS SELECT %s AS id", "TABLE shown"),
          new Holder(
              "CREATE TABLE item (id int); CREATE VIEW shown AS TABLE item; ALTER VIEW shown ALTER id SET DEFAULT %s",
              "INSERT INTO shown DEFAULT VALUES RETURNING id"),
          new Holder(
              "CREATE MATERIALIZED VIEW saved AS SELECT %s AS id",
              "REFRESH MATERIALIZED VIEW saved; TABLE saved"),
          new Holder(
              "CREATE FUNCTION compute(id int DEFAULT %s) RETURNS int LANGUAGE sql AS 'SELECT id'",
              "SELECT compute()"),
          new Holder("CREATE FUNCTION compute() RETURNS int RETURN %s", "SELECT compute()"),
          new Holder(
              "CREATE TABLE item (id int); CREATE FUNCTION compute() RETURNS int BEGIN ATOMIC SELECT 1; INSERT INTO item VALUES (%s) RETURNING id; END",
              "SELECT compute()"));

  private static final List<String> LABEL_SWAP =
      List.of(
          "ALTER TYPE state RENAME VALUE 'paid' TO 'settled'",
          "ALTER TYPE state RENAME VALUE 'open' TO 'paid'");

  private static final List<String> FIELD_SHIFT =
      List.of("ALTER TYPE size DROP ATTRIBUTE height, ADD ATTRIBUTE depth int");

  private static final List<Change> CHANGES =
      List.of(
          new Change("get_rank('paid'::state)", LABEL_SWAP),
          new Change("get_rank(('{paid}'::state[])[1])", LABEL_SWAP),
          new Change("get_rank(('(paid,)'::parcel).state)", LABEL_SWAP),
          new Change("get_width('(1,2)')", FIELD_SHIFT),
          new Change("get_width('(1,2)')", List.of("ALTER TYPE size ADD ATTRIBUTE depth int")),
          new Change("get_width(ROW(1, 2)::size)", FIELD_SHIFT),
          new Change("get_width(('(,\"(1,2)\")'::parcel).size)", FIELD_SHIFT),
          new Change(
              "(get_size()).width",
              List.of(
                  "ALTER TYPE size RENAME ATTRIBUTE width TO depth",
                  "ALTER TYPE size RENAME ATTRIBUTE height TO width")),
          new Change(
              "(get_size()).width",
              List.of("ALTER TYPE size DROP ATTRIBUTE width, ADD ATTRIBUTE width int")));

  static Stream<Holder> listHoldersOutsideBodies() {
    return HOLDERS.stream().filter(holder -> !holder.definition().contains("compute() RETURNS"));
  }

  @ParameterizedTest
  @MethodSource("listHoldersOutsideBodies")
  void definitionKeepsItsObjectsWhenPublicIsReplaced(Holder holder) {
    session.execute(
        """
        CREATE DOMAIN price AS numeric(4, 1);
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        """
            + holder.definition().formatted("((1.96::price - 2) * 100 + 2)::int"));
    session.execute(
        """
        ALTER SCHEMA public RENAME TO retired;
        CREATE SCHEMA public;
        CREATE DOMAIN public.price AS numeric(4, 2);
        SET search_path = retired
        """);

    assertThat(session.query(holder.query())).containsExactly("2");
    session.execute("DROP SCHEMA public CASCADE; ALTER SCHEMA retired RENAME TO public");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE SEQUENCE target | target | regclass
          CREATE TABLE item (id int CONSTRAINT target UNIQUE) | target | regclass
          CREATE TYPE target AS ENUM () | target[] | regtype
          CREATE FUNCTION target() RETURNS int RETURN 1 | target | regproc
          CREATE FUNCTION target(int) RETURNS int RETURN 1 | target(int) | regprocedure
          """)
  void literalKeepsItsObjectWhenPublicIsReplaced(String creation, String name, String type) {
    session.execute(creation);
    session.execute("CREATE VIEW shown AS SELECT '%s'::%s::oid AS id".formatted(name, type));
    List<String> expectedOids = session.query("TABLE shown");
    session.execute("ALTER SCHEMA public RENAME TO retired; CREATE SCHEMA public; " + creation);

    assertThat(session.query("TABLE retired.shown")).isEqualTo(expectedOids);
  }

  @Test
  void renameOfPublicWaitsForANewDefinitionInAnotherSchema() {
    session.execute("CREATE SEQUENCE counter; CREATE SCHEMA app");
    session.execute("BEGIN; CREATE TABLE app.item (id int DEFAULT nextval('counter'))");
    var state = startBlocked("ALTER SCHEMA public RENAME TO retired");
    session.execute("COMMIT");

    assertThat(state.join()).isEqualTo("00000");
    assertThat(session.query("INSERT INTO app.item DEFAULT VALUES RETURNING id"))
        .containsExactly("1");
  }

  @Test
  void renameOfPublicKeepsTheDefaultsOfTemporaryTables() {
    session.execute(
        "CREATE SEQUENCE counter; CREATE TEMP TABLE item (id int DEFAULT nextval('counter'))");
    assertThat(other.getSqlState("ALTER SCHEMA public RENAME TO retired")).isEqualTo("55006");
    session.execute("ALTER SCHEMA public RENAME TO retired");

    assertThat(session.query("INSERT INTO item DEFAULT VALUES RETURNING id")).containsExactly("1");
  }

  static Stream<Arguments> listChanges() {
    return CHANGES.stream().map(change -> Arguments.of(change.expression(), change.changes()));
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void typeChangeKeepsTheMeaningOfEveryDefinition(String expression, List<String> changes) {
    session.execute(SETUP);
    for (Holder holder : HOLDERS) {
      String definition = holder.definition().formatted(expression);
      session.execute("BEGIN; " + definition);
      assertThat(session.query(holder.query())).as(definition).containsExactly("2");
      for (String change : changes) {
        session.execute("SAVEPOINT before_change");
        String state = session.getSqlState(change);
        if (!state.equals("00000")) {
          assertThat(state).as(definition).isIn("2BP01", "0A000");
          session.execute("ROLLBACK TO before_change");
          break;
        }
        assertThat(session.getSqlState(holder.query())).as(definition).isEqualTo("00000");
        assertThat(session.query(holder.query())).as(definition).containsExactly("2");
      }
      session.execute("ROLLBACK");
    }
  }

  @Test
  void changeThatKeepsEveryMeaningIsAccepted() {
    session.execute(SETUP);
    for (Holder holder : HOLDERS) {
      String definition =
          holder.definition().formatted("get_rank('paid'::state) + (get_size()).width - 2");
      session.execute("BEGIN; " + definition);
      session.execute(
          """
          ALTER TYPE state RENAME VALUE 'open' TO 'draft';
          ALTER TYPE size RENAME ATTRIBUTE height TO length;
          ALTER TYPE size ADD ATTRIBUTE depth int
          """);
      assertThat(session.query(holder.query())).as(definition).containsExactly("2");
      session.execute("ROLLBACK");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'fee'::regproc | FUNCTION | fee
          'fee(int)'::regprocedure | FUNCTION | fee
          'state'::regtype | TYPE | state
          'state[]'::regtype | TYPE | state
          """)
  void aliasConstantKeepsItsObject(String constant, String kind, String name) {
    session.execute(
        SETUP.replace(
            "CREATE TYPE state",
            "CREATE FUNCTION fee(int) RETURNS int RETURN 0; CREATE TYPE state"));
    String oid = session.query("SELECT " + constant + "::oid::bigint").getFirst();
    for (Holder holder : HOLDERS) {
      String definition =
          holder.definition().formatted("(%s::oid::bigint - %s + 2)::int".formatted(constant, oid));
      session.execute("BEGIN; " + definition + "; SAVEPOINT created");
      assertThat(session.getSqlState("DROP " + kind + " " + name))
          .as(definition)
          .isEqualTo("2BP01");
      session.execute("ROLLBACK TO created");
      if (!session
          .getSqlState("ALTER %s %s RENAME TO renamed".formatted(kind, name))
          .equals("00000")) {
        assertThat(definition).containsAnyOf("int RETURN", "BEGIN ATOMIC");
        session.execute("ROLLBACK TO created");
      }
      assertThat(session.query(holder.query())).as(definition).containsExactly("2");
      session.execute("ROLLBACK TO created; DROP " + kind + " " + name + " CASCADE; ROLLBACK");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT code FROM item, tag",
        "SELECT code FROM item JOIN tag \"Other\" ON code > id ORDER BY code",
        "SELECT(code)FROM item, tag WHERE\"code\" > 0",
        "SELECT (SELECT code FROM item) FROM tag",
        "SELECT 14 - code AS code FROM item, (VALUES (7), (1)) AS v (code) ORDER BY code LIMIT 1",
        "SELECT DISTINCT ON (code) 14 - code AS code FROM item, (VALUES (7), (1)) AS v (code) ORDER BY code LIMIT 1",
        "SELECT code FROM item, tag UNION SELECT 8 ORDER BY code LIMIT 1",
        "SELECT first_value(code) OVER (ORDER BY code) AS code FROM item, (VALUES (8), (7)) AS v (code)",
        "SELECT 7 FROM tag WHERE EXISTS (SELECT FROM item WHERE id + 6 = code)",
        "SELECT (SELECT (SELECT code) FROM item) FROM (SELECT 7 AS code) AS source",
        "SELECT code FROM (SELECT * FROM item) AS source, tag",
        "WITH source AS (TABLE tag) SELECT sum(code)::int FROM source, item GROUP BY code",
        "UPDATE item SET id = code FROM tag WHERE code > 0 RETURNING id",
        "DELETE FROM item USING tag WHERE code = 7 RETURNING code"
      })
  void columnOfABodyIsNotCapturedByAnAddedColumn(String statement) {
    session.execute(
        """
        CREATE TABLE item AS SELECT 1 AS id;
        CREATE TABLE tag AS SELECT 7 AS code;
        CREATE FUNCTION compute() RETURNS int BEGIN ATOMIC %s; END
        """
            .formatted(statement));
    session.execute("ALTER TABLE item ADD code int DEFAULT 9");
    session.execute(session.query("SELECT pg_get_functiondef('compute'::regproc)").getFirst());

    assertThat(session.query("SELECT compute()")).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'fee'::regproc", "CAST('fee' AS regproc)", "('{fee}'::regproc[])[1]"})
  void regprocConstantKeepsItsRoutineBesideAnOverload(String constant) {
    session.execute(SETUP + "; CREATE FUNCTION fee(int) RETURNS int RETURN 0");
    String oid = session.query("SELECT 'fee'::regproc::oid").getFirst();
    for (Holder holder : HOLDERS) {
      String definition =
          holder.definition().formatted("(%s::oid::bigint - %s + 2)::int".formatted(constant, oid));
      session.execute("BEGIN; " + definition);
      assertThat(session.getSqlState("CREATE FUNCTION fee(text) RETURNS int RETURN 0"))
          .as(definition)
          .isEqualTo("00000");
      assertThat(session.query(holder.query())).as(definition).containsExactly("2");
      assertThat(session.getSqlState("DROP FUNCTION fee(int)")).as(definition).isEqualTo("2BP01");
      session.execute("ROLLBACK");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE DOMAIN %s AS text",
        "CREATE TYPE %s AS ENUM ('{}')",
        "CREATE TABLE %s (id int)",
        "CREATE VIEW %s AS SELECT 1",
        "CREATE DOMAIN spare AS text; ALTER DOMAIN spare RENAME TO %s"
      })
  void newObjectDoesNotHideTheArrayTypeOfABody(String creation) {
    session.execute(
        "CREATE TYPE shade AS ENUM ('red'); CREATE DOMAIN price AS int; CREATE TABLE box (id int)");
    for (String name : List.of("_shade", "_price", "_box")) {
      session.execute(
          "CREATE FUNCTION parse%1$s(list text) RETURNS text RETURN list::%1$s::text"
              .formatted(name));
      session.execute("BEGIN");
      assertThat(session.getSqlState(creation.formatted(name))).as(name).isEqualTo("2BP01");
      session.execute("ROLLBACK; DROP FUNCTION parse" + name);
      assertThat(session.getSqlState(creation.formatted(name))).as(name).isEqualTo("00000");
    }
  }

  @Test
  void dumpCanOrderAndResolveAliasConstants() {
    session.execute(
        """
        CREATE TABLE item ();
        CREATE VIEW shown AS SELECT 'item'::regtype AS type;
        CREATE TABLE tag (id oid) PARTITION BY LIST ((id = 'item'::regclass));
        CREATE FUNCTION compute() RETURNS regtype RETURN (SELECT 'item'::regtype FROM tag)
        """);
    assertThat(
            session.query(
                "SELECT classid::regclass FROM pg_depend WHERE refobjid = 'item'::regclass AND deptype = 'n'"))
        .containsExactlyInAnyOrder("pg_rewrite", "pg_class", "pg_proc");
    assertThat(session.query("SELECT pg_get_function_sqlbody('compute'::regproc)"))
        .singleElement()
        .asString()
        .contains("'public.item'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO item (id, amount) VALUES (1, 1)",
        "INSERT INTO item (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 1",
        "UPDATE item SET amount = 1",
        "MERGE INTO item USING (SELECT) source ON true WHEN MATCHED THEN UPDATE SET amount = 1"
      })
  void cascadeDropsTheBodyThatWritesADroppedColumn(String statement) {
    session.execute(
        "CREATE TABLE item (id int PRIMARY KEY, amount int); CREATE PROCEDURE store() BEGIN ATOMIC %s; END"
            .formatted(statement));
    assertThat(session.getSqlState("ALTER TABLE item DROP amount")).isEqualTo("2BP01");
    session.execute("ALTER TABLE item DROP amount CASCADE");
    assertThat(session.query("SELECT FROM pg_proc WHERE proname = 'store'")).isEmpty();
  }

  @Test
  void cascadeDropsTheBodyThatReadsADroppedColumn() {
    session.execute(
        """
        CREATE TABLE item (id int, amount int);
        CREATE FUNCTION get_id() RETURNS int RETURN (SELECT id FROM item);
        CREATE FUNCTION get_amount() RETURNS int RETURN (SELECT amount FROM item);
        ALTER TABLE item DROP amount CASCADE
        """);
    assertThat(
            session.query("SELECT proname FROM pg_proc WHERE proname IN ('get_id', 'get_amount')"))
        .containsExactly("get_id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TYPE state RENAME VALUE 'open' TO 'draft'",
        "ALTER TYPE size DROP ATTRIBUTE height",
        "ALTER TABLE item DISABLE TRIGGER late"
      })
  void pendingEventKeepsItsTypesAndItsTrigger(String change) {
    session.execute(SETUP);
    session.execute(
        """
        CREATE TABLE item (content parcel);
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON item INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION skip_row();
        BEGIN;
        INSERT INTO item VALUES (NULL)
        """);
    assertThat(session.getSqlState(change)).isEqualTo("55006");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET NOT NULL", "ADD CHECK (VALUE > 0)"})
  void domainIsNotValidatedPastATemporaryTableOfAnotherSession(String change) {
    session.execute("CREATE DOMAIN code AS int");
    other.execute("CREATE TEMPORARY TABLE item (id code); INSERT INTO item VALUES (NULL), (0)");
    assertThat(session.getSqlState("ALTER DOMAIN code " + change)).isEqualTo("55006");
    other.execute("DROP TABLE item");
    session.execute("ALTER DOMAIN code " + change);
  }

  @Test
  void referencedPartitionStaysLogged() {
    session.execute(
        """
        CREATE TABLE item (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE part PARTITION OF item DEFAULT;
        CREATE TABLE tag (id int REFERENCES item)
        """);
    assertThat(session.getSqlState("ALTER TABLE part SET UNLOGGED")).isEqualTo("42P16");
  }

  @Test
  void viewThatSelectsAFieldOfAWholeRowPermitsNewColumns() {
    session.execute(
        """
        CREATE TABLE item (unused int, id int);
        ALTER TABLE item DROP unused;
        INSERT INTO item VALUES (2);
        CREATE VIEW shown AS SELECT (item).id FROM item;
        ALTER TABLE item ADD note text
        """);
    assertThat(session.query("TABLE shown")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE item ALTER note TYPE int USING 0",
        "ALTER TABLE item ADD serial_number serial",
        "ALTER TABLE item DROP note",
        "ALTER TABLE item RENAME note TO remark",
        "ALTER TABLE item ENABLE ROW LEVEL SECURITY",
        "CREATE INDEX ON item (lower(note))",
        "TRUNCATE item",
        "CREATE OR REPLACE VIEW shown AS SELECT id + 0 AS id, 1 AS extra FROM item"
      })
  void changeThatABodyDoesNotNoticeIsAccepted(String change) {
    session.execute(
        """
        CREATE TABLE item (id int PRIMARY KEY, amount int, note text);
        INSERT INTO item SELECT n, n, 'a' FROM generate_series(1, 500) n;
        CREATE VIEW shown AS SELECT id FROM item;
        CREATE FUNCTION compute(key int) RETURNS bigint BEGIN ATOMIC
          INSERT INTO item (id) VALUES (key) ON CONFLICT DO NOTHING;
          UPDATE item SET amount = 0 WHERE id = key RETURNING id;
          SELECT count(*) FROM item JOIN shown USING (id) WHERE amount = 0;
        END
        """);
    session.execute(change);
    assertThat(session.query("SELECT compute(1)")).containsExactly("1");
  }

  @Test
  void initialStateOfAnAggregateKeepsItsLabel() {
    session.execute(
        """
        CREATE TYPE state AS ENUM ('open', 'paid');
        CREATE FUNCTION keep(state, int) RETURNS state LANGUAGE sql AS 'SELECT $1';
        CREATE AGGREGATE first_state(int) (sfunc = keep, stype = state, initcond = 'paid')
        """);
    assertThat(session.getSqlState(LABEL_SWAP.getFirst())).isEqualTo("0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO history SELECT *, 'x' FROM item",
        "INSERT INTO history SELECT*FROM item",
        "INSERT INTO history TABLE item",
        "INSERT INTO history SELECT 1, to_json(rows) FROM (SELECT * FROM item) rows",
        "INSERT INTO history SELECT 1, rows::text FROM (TABLE item) rows",
        "WITH moved AS (DELETE FROM item RETURNING *) INSERT INTO history SELECT id, moved::text FROM moved",
        "INSERT INTO history SELECT \"a*\" . *, 'x' FROM item \"a*\"",
        "INSERT INTO history SELECT * FROM item, (SELECT 'x') actor",
        "INSERT INTO history SELECT * FROM item JOIN (SELECT 1 AS id, 'x' AS note) actor USING (id)",
        "INSERT INTO history SELECT * FROM (SELECT *, 'x' FROM item) rows",
        "INSERT INTO history SELECT a, b FROM (SELECT *, 'x' FROM item) rows (a, b)",
        "INSERT INTO history SELECT column1, column2 FROM item, LATERAL (VALUES (item.*, 'x')) rows",
        "INSERT INTO history SELECT id FROM (SELECT *, -id FROM item ORDER BY 2 LIMIT 1) rows",
        "INSERT INTO history SELECT count(*) FROM (SELECT * FROM item a JOIN item b ON a.id = b.id) rows",
        "INSERT INTO history SELECT *, 'x' FROM item WHERE id = length(note)",
        "WITH moved AS (DELETE FROM item RETURNING *, 'x') INSERT INTO history SELECT * FROM moved"
      })
  void addedColumnShiftsNoValueOfABody(String statement) {
    session.execute(
        """
        CREATE TABLE item (id int);
        CREATE TABLE history (id int, actor text);
        INSERT INTO item VALUES (1), (2);
        CREATE FUNCTION archive(note text) RETURNS void BEGIN ATOMIC %s; END
        """
            .formatted(statement));
    String query = "SELECT id, actor FROM history ORDER BY id";
    session.execute("BEGIN; SELECT archive('a')");
    List<String> expected = session.query(query);
    session.execute(
        """
        ROLLBACK;
        ALTER TABLE history ADD note text;
        ALTER TABLE item ADD note text DEFAULT 'fragile';
        SELECT archive('a')
        """);
    assertThat(session.query(query)).isNotEmpty().isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT (item).*, 'x' FROM item"})
  void addedColumnIsRefusedIfAStarCannotBeExpanded(String query) {
    session.execute(
        """
        CREATE TABLE item (id int);
        CREATE TABLE history (id int, actor text, note text);
        CREATE FUNCTION archive() RETURNS void BEGIN ATOMIC INSERT INTO history %s; END
        """
            .formatted(query));
    assertThat(session.getSqlState("ALTER TABLE item ADD note text")).isEqualTo("2BP01");
  }

  @Test
  void qualifiedParameterFollowsTheNameOfItsRoutine() {
    session.execute(
        """
        CREATE TABLE item AS SELECT 1 AS id;
        CREATE FUNCTION compute(amount int) RETURNS int
          RETURN (SELECT amount + Compute.amount + "compute" . amount + id FROM item);
        ALTER TABLE item ADD amount int;
        ALTER FUNCTION compute RENAME TO "Total"
        """);
    assertThat(session.query("SELECT \"Total\"(2)")).containsExactly("7");
  }

  @Test
  void parameterOfABodyIsNotCapturedByAnAddedColumn() {
    session.execute(
        """
        CREATE TABLE shipment (id int, customer int);
        INSERT INTO shipment VALUES (1, 1), (2, 2);
        CREATE FUNCTION cancel(customer_id int) RETURNS bigint BEGIN ATOMIC
          SELECT 'é', customer_id FROM shipment;
          DELETE FROM shipment WHERE customer = customer_id;
          SELECT count(*) FROM shipment WHERE customer <> Customer_Id;
        END;
        ALTER TABLE shipment ADD customer_id int GENERATED ALWAYS AS (customer) STORED
        """);
    assertThat(session.query("SELECT cancel(1)")).containsExactly("1");
    assertThat(session.query("SELECT id FROM shipment")).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1 FROM item WHERE EXISTS (SELECT FROM tag item WHERE tag_id = id) | ALTER TABLE tag ADD id int
          SELECT 1 FROM item NATURAL JOIN tag | ALTER TABLE tag ADD id int
          SELECT 1 FROM item WHERE item IS NULL | ALTER TABLE item ADD item int
          SELECT max(id) FROM (SELECT 1 AS id, 1 AS bucket FROM tag GROUP BY bucket) rows | ALTER TABLE tag ADD bucket int
          SELECT amount FROM item | ALTER TABLE item DROP amount
          SELECT (id / 2)::int FROM item | ALTER TABLE item ALTER id TYPE numeric
          SELECT id FROM item | ALTER TABLE item DROP id, ADD id int
          SELECT compute.amount FROM item calculate | ALTER FUNCTION compute RENAME TO calculate
          SELECT fee(1) | CREATE FUNCTION fee(int) RETURNS int RETURN 0
          SELECT fee(1) | CREATE FUNCTION fee(numeric, int DEFAULT 0) RETURNS int RETURN 0
          SELECT fee(1) | ALTER FUNCTION other_fee RENAME TO fee
          """)
  void changeOfWhatABodyDenotesIsRefused(String statement, String change) {
    session.execute(
        """
        CREATE TABLE item (id int, amount int);
        CREATE TABLE tag (tag_id int);
        CREATE FUNCTION fee(numeric) RETURNS int RETURN 7;
        CREATE FUNCTION other_fee(int) RETURNS int RETURN 0;
        CREATE FUNCTION compute(amount int) RETURNS int BEGIN ATOMIC %s; END
        """
            .formatted(statement));
    assertThat(session.getSqlState(change))
        .isEqualTo(change.contains(" TYPE ") ? "0A000" : "2BP01");
    session.execute(
        "ALTER TABLE item ADD note text; CREATE FUNCTION fee(date) RETURNS int RETURN 0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LIST (site) | DEFAULT | DROP ATTRIBUTE region | 2BP01
          LIST (site) | DEFAULT | ADD ATTRIBUTE shelf int | 00000
          LIST (site) | DEFAULT | RENAME ATTRIBUTE region TO area | 00000
          LIST ((site IS NOT NULL)) | DEFAULT | ADD ATTRIBUTE shelf int | 2BP01
          LIST (((site).warehouse)) | DEFAULT | DROP ATTRIBUTE region | 00000
          LIST (id) | DEFAULT | DROP ATTRIBUTE region | 00000
          """)
  void fieldChangeLeavesEachRowInItsPartition(
      String key, String bound, String change, String expectedState) {
    session.execute(
        """
        CREATE TYPE site AS (region int, warehouse int);
        CREATE TABLE stock (site site, id int) PARTITION BY %s;
        CREATE TABLE part PARTITION OF stock %s
        """
            .formatted(key, bound));
    assertThat(session.getSqlState("ALTER TYPE site " + change)).isEqualTo(expectedState);
  }
}
