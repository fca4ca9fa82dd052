package dev.quorate.server.session;

import static dev.quorate.server.session.SessionRegistry.IDS_PER_NODE;
import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.catalog.TemporaryStorage;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class TemporaryStorageCollectorTest {
  private static final int REMOVED_NODE = 7;

  @Test
  void freesTheStorageOfEarlierProcessesAndRemovedMembers(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      addClaim(cluster, new TemporaryStorage.Claim(FOLLOWER * IDS_PER_NODE + 1, 900_001));
      addClaim(cluster, new TemporaryStorage.Claim(REMOVED_NODE * IDS_PER_NODE + 1, 900_002));
      try (WireClient client = new WireClient(cluster.getPort(FOLLOWER));
          WireClient owner = new WireClient(cluster.getPort(FOLLOWER))) {
        owner.query("CREATE TEMPORARY TABLE scratch AS SELECT 1");
        for (int id : new int[] {900_001, 900_002}) {
          waitUntil(() ->
              client
                  .query("SELECT FROM quorate_temporary_storage WHERE id = " + id)
                  .contains("SELECT 0"));
        }
        assertThat(owner.query("TABLE scratch")).contains("D(1)");
      }
    }
  }

  @Test
  void sessionEndsIfItsStorageWasFreedWhileItsNodeWasNoMember(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        WireClient administrator = new WireClient(cluster.getPort(COORDINATOR));
        WireClient owner = new WireClient(cluster.getPort(FOLLOWER))) {
      owner.query("CREATE TEMPORARY TABLE scratch AS SELECT 1");
      assertThat(owner.query("TABLE scratch")).contains("D(1)");
      administrator.query(
          "SELECT quorate_free_temporary_storage(pid, id) FROM quorate_temporary_storage");
      cluster.getNode(FOLLOWER).closeForwardingChannels();
      waitUntil(() -> owner.query("SELECT 1").equals("E(57P01) EOF"));
    }
  }

  @Test
  void discardFreesTheClaimsOfAnyRole(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        WireClient migration = new WireClient(cluster.getPort(COORDINATOR));
        WireClient pooled = new WireClient(cluster.getPort(FOLLOWER))) {
      pooled.query("CREATE ROLE app; SET ROLE app");
      for (String discard : new String[] {"DISCARD TEMP", "DISCARD ALL"}) {
        migration.query("CREATE TYPE state AS ENUM ('open')");
        pooled.query("CREATE TEMPORARY TABLE scratch AS SELECT 'open'::state");
        assertThat(pooled.query("BEGIN; DISCARD TEMP; ROLLBACK; TABLE scratch"))
            .contains("D(open)");
        assertThat(pooled.query(discard)).startsWith("C(" + discard + ")");
        assertThat(migration.query("DROP TYPE state; TABLE quorate_temporary_storage"))
            .isEqualTo("C(DROP TYPE) T C(SELECT 0) Z(I)");
      }
    }
  }

  /** With only the periodic runs, it would exceed its timeout. */
  @Test
  void endOfASessionFreesItsClaimsAtOnce(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        WireClient observer = new WireClient(cluster.getPort(COORDINATOR))) {
      for (int count = 0; count < 15; count++) {
        try (WireClient owner = new WireClient(cluster.getPort(FOLLOWER))) {
          assertThat(owner.query("CREATE TEMPORARY TABLE scratch ()")).startsWith("C(CREATE");
        }
        waitUntil(() -> observer.query("TABLE quorate_temporary_storage").contains("SELECT 0"));
      }
    }
  }

  /** The collector's commit can follow the node's return, so the route need not change. */
  @ParameterizedTest
  @CsvSource({
    "SELECT 1, auto",
    "BEGIN ISOLATION LEVEL READ COMMITTED, auto",
    "BEGIN ISOLATION LEVEL READ COMMITTED, off",
    "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY, auto"
  })
  void statementNeverReadsFreedStorage(String firstSql, String mode, @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        WireClient administrator = new WireClient(cluster.getPort(COORDINATOR));
        WireClient owner = new WireClient(cluster.getPort(FOLLOWER))) {
      owner.query("SET quorate.local_execution = " + mode);
      owner.query("CREATE TEMPORARY TABLE scratch AS SELECT 1");
      assertThat(owner.query(firstSql + "; TABLE scratch")).contains("D(1)");
      administrator.query(
          "SELECT quorate_free_temporary_storage(pid, id) FROM quorate_temporary_storage");

      assertThat(owner.query("TABLE scratch")).isEqualTo("E(57P01) EOF");
    }
  }

  private static void addClaim(TestCluster cluster, TemporaryStorage.Claim claim) {
    Transaction transaction = cluster.database.begin(Isolation.READ_COMMITTED);
    transaction.runStatement(() -> {
      TemporaryStorage.claimForLoading(transaction, claim);
      return null;
    });
    transaction.commit().join();
  }
}
