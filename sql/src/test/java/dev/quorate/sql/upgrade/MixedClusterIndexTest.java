package dev.quorate.sql.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Index;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which indexes the members of a rolling upgrade use, once an upgraded node has coordinated. */
class MixedClusterIndexTest {
  @TempDir Path directory;
  private TestDatabase database;
  private TestSession session;

  @AfterEach
  void closeDatabase() {
    session.close();
    database.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          V1 | INDEX derived ON person (regexp_replace(name, 'a', 'b'))        | false
          V1 | INDEX derived ON person (id) WHERE name ~ 'a'                   | false
          V1 | INDEX derived ON person ((rate::text))                          | false
          V1 | INDEX derived ON person (lower(name)) WHERE rate IS NULL        | true
          V2 | UNIQUE INDEX derived ON person (regexp_replace(name, 'a', 'b')) | false
          V2 | UNIQUE INDEX derived ON person (lower(name)) WHERE id IN (1, 2) | true
          """)
  void olderMembersKeepOnlyTheIndexesWhoseEntriesAreTheSame(
      ClusterVersion version, String definition, boolean expectedUse) {
    createIndex(version, definition);
    assertThat(isUsedByOlderMembers()).isEqualTo(expectedUse);
  }

  @Test
  @ExpectedToFail(
      value =
          "Release 0.1.0 trusts the entries of a unique index, and would fail its upserts if it were marked invalid",
      withExceptions = AssertionError.class)
  void firstReleaseStopsUsingAUniqueIndexWhoseEntriesCanDiffer() {
    createIndex(
        ClusterVersion.V1,
        "UNIQUE INDEX derived ON person (regexp_replace(name, '[\\W]', '', 'g'))");
    session.execute("INSERT INTO person VALUES (1, 'Müller')");
    assertThat(isUsedByOlderMembers()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "Release 0.1.0 ignores an index only if it is invalid, and then pg_dump omits it",
      withExceptions = AssertionError.class)
  void firstReleaseDumpsAnIndexWhoseEntriesCanDiffer() {
    createIndex(ClusterVersion.V1, "INDEX derived ON person ((rate::text))");
    Index index =
        (Index)
            CatalogRecords.readCatalog(database).findRelation(Catalog.PUBLIC_SCHEMA_OID, "derived");
    assertThat(index.valid()).as("pg_index.indisvalid on 0.1.0").isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A failed build and an index that is hidden from older members have the same flag",
      withExceptions = AssertionError.class)
  void failedBuildStaysInvalidDuringAnUpgrade() {
    createIndex(ClusterVersion.V1, "INDEX plain ON person (name)");
    session.execute("INSERT INTO person VALUES (1, 'a@x'), (2, 'a@y')");
    session.getSqlState(
        "CREATE UNIQUE INDEX CONCURRENTLY derived ON person (split_part(name, '@', 1))");

    assertThat(
            session.query("SELECT indisvalid FROM pg_index WHERE indexrelid = 'derived'::regclass"))
        .containsExactly("f");
  }

  @Test
  void unchangedIndexServesQueriesThroughoutAnUpgradeFromVersionTwo() {
    createIndex(ClusterVersion.V2, "INDEX derived ON person (lower(name))");
    String explanation = "EXPLAIN SELECT id FROM person WHERE lower(name) = 'ann'";
    assertThat(session.query(explanation)).asString().contains("derived");
    database.raiseClusterVersion();
    assertThat(session.query(explanation)).asString().contains("derived");
  }

  private void createIndex(ClusterVersion version, String definition) {
    database = new TestDatabase(directory, version);
    session = database.connect();
    session.execute(
        "CREATE TABLE person (id int PRIMARY KEY, name text, rate float8); CREATE " + definition);
    database.migrate();
  }

  /** Applies the rule of the released planners to the stored catalog. */
  private boolean isUsedByOlderMembers() {
    Catalog catalog = CatalogRecords.readCatalog(database);
    Index index = (Index) catalog.findRelation(Catalog.PUBLIC_SCHEMA_OID, "derived");
    return index.valid()
        && !catalog.getUpgradeState().unverifiedStorageIds().contains(index.storageId());
  }
}
