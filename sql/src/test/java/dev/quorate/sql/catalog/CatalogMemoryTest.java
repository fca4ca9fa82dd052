package dev.quorate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class CatalogMemoryTest extends DatabaseTest {
  private static final int COMMENT_LENGTH = 20_000_001;

  @Test
  void cachedPlanRetainsNoObsoleteCatalog() {
    session.execute("CREATE TABLE staging (id int)");
    other.execute("SELECT /* once */ count(*) FROM staging");

    assertCatalogIsFreedAfter("TRUNCATE staging", 100);
  }

  @Test
  void temporaryTableRetainsNoObsoleteCatalog() {
    session.execute("CREATE TABLE staging (id int)");
    session.execute("CREATE TEMP TABLE scratch (id int)");
    session.execute("TRUNCATE staging");

    assertCatalogIsFreedAfter("TRUNCATE staging", 100);
  }

  @Test
  void fewVersionsOfALargeDefinitionAreRetained() {
    session.execute("CREATE TABLE note (); " + createComment("note"));

    assertCatalogIsFreedAfter("COMMENT ON TABLE note IS NULL; " + createComment("note"), 8);
  }

  @Test
  void smallDefinitionsCountTheirHeapTowardTheLimit() {
    long emptyBytes = readCatalog().getDigests().sizeBytes();
    session.execute("CREATE SCHEMA s; COMMENT ON SCHEMA s IS 'x'");
    assertThat(readCatalog().getDigests().sizeBytes() - emptyBytes).isGreaterThan(2 * 700);

    session.execute("DROP SCHEMA s");
    assertThat(readCatalog().getDigests().sizeBytes()).isEqualTo(emptyBytes);
  }

  @Test
  void newProcessReadsALongString() {
    session.execute("CREATE TABLE note (); " + createComment("note"));
    database.failOver();

    assertThat(session.query("SELECT length(obj_description('note'::regclass))"))
        .containsExactly(Integer.toString(COMMENT_LENGTH));
  }

  private static String createComment(String tableName) {
    return "COMMENT ON TABLE %s IS '%s'".formatted(tableName, "x".repeat(COMMENT_LENGTH));
  }

  private void assertCatalogIsFreedAfter(String change, int changeCount) {
    WeakReference<Catalog> obsolete = new WeakReference<>(readCatalog());
    for (int index = 0; index < changeCount; index++) {
      session.execute(change);
    }
    // Caffeine releases a removed entry on another thread.
    for (int attempt = 0; attempt < 100 && !obsolete.refersTo(null); attempt++) {
      System.gc();
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
    assertThat(obsolete.get()).isNull();
  }
}
