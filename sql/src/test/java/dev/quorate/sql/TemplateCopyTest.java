package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Uses the objects that each script leaves as a template, so it meets every kind of object. */
class TemplateCopyTest {
  private static final List<String> DEFINITION_QUERIES =
      List.of(
          "SELECT attrelid::regclass::text, attname, format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid), attacl, col_description(attrelid, attnum) FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid >= 16384",
          "SELECT oid::regclass::text, relkind, relacl, pg_get_expr(relpartbound, oid), obj_description(oid) FROM pg_class WHERE oid >= 16384",
          "SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid >= 16384",
          "SELECT conname, pg_get_constraintdef(oid), obj_description(oid) FROM pg_constraint",
          "SELECT viewname, definition FROM pg_views WHERE schemaname !~ '^(pg_|information)'",
          "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal",
          "SELECT oid::regprocedure::text, prorettype::regtype::text, prosrc FROM pg_proc WHERE oid >= 16384",
          "SELECT oid::regtype::text, typtype, typbasetype::regtype::text FROM pg_type WHERE oid >= 16384",
          "SELECT * FROM pg_policies",
          "SELECT * FROM pg_publication_tables",
          "SELECT inhrelid::regclass::text, inhparent::regclass::text FROM pg_inherits",
          "SELECT classid, refclassid, deptype, count(*) FROM pg_depend GROUP BY 1, 2, 3",
          "SELECT * FROM pg_sequences");

  @ParameterizedTest
  @MethodSource("dev.quorate.sql.ScriptTest#listScripts")
  void copyEqualsItsTemplateAndOutlivesIt(Path script, @TempDir Path directory) throws IOException {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession admin = database.connect()) {
      // The scripts name the default database.
      boolean usesDefault =
          Files.readString(script).matches("(?si).*(database|quorate\\.\\w+\\.).*");
      String source = usesDefault ? "quorate" : "original";
      admin.execute("CREATE DATABASE original");
      try (TestSession session = database.connectTo(source, "quorate")) {
        ScriptTest.runScript(script, database, session);
      }
      List<String> expected = describeDatabase(database, source);
      List<String> result = ScriptTest.run(admin, "CREATE DATABASE copy TEMPLATE " + source);
      if (!result.isEmpty()) {
        assertThat(result).containsExactly("ERROR 0A000");
        assertThat(String.join(" ", expected))
            .containsPattern("reg(class|type|proc|role|namespace)");
        return;
      }
      admin.execute("DROP DATABASE original");
      database.failOver();

      assertThat(describeDatabase(database, "copy")).containsExactlyElementsOf(expected);
    }
  }

  private static List<String> describeDatabase(TestDatabase database, String name) {
    try (TestSession session = database.connectTo(name, "quorate")) {
      List<String> queries = new ArrayList<>(DEFINITION_QUERIES);
      queries.addAll(
          session.query(
              "SELECT format('SELECT %L, t::text FROM (SELECT * FROM %s) t', oid::regclass, oid::regclass) FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm') ORDER BY 1"));
      List<String> lines = new ArrayList<>();
      queries.forEach(
          query -> ScriptTest.run(session, query).stream().sorted().forEach(lines::add));
      // The result of a view can have OIDs or times.
      for (String view :
          session.query(
              "SELECT oid::regclass::text FROM pg_class WHERE oid >= 16384 AND relkind = 'v' ORDER BY 1")) {
        lines.addAll(ScriptTest.run(session, "SELECT count(*) FROM " + view));
      }
      return lines;
    }
  }
}
