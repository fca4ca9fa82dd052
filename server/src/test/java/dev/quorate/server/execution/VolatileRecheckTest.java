package dev.quorate.server.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A long READ COMMITTED statement calls its volatile functions again for an updated row. */
class VolatileRecheckTest extends ScriptedClusterTest {
  @CartesianTest
  void functionSeesTheCommitOfTheLockHolder(
      @CartesianTest.Values(strings = {"version + 1", "version"}) String newVersion,
      @CartesianTest.Values(
              strings = {
                "DELETE FROM cart WHERE is_empty(id) RETURNING id",
                "DELETE FROM cart WHERE id < 1000 OR is_empty(1000) RETURNING id",
                "DELETE FROM cart WHERE (SELECT is_empty(id)) RETURNING id",
                "DELETE FROM cart WHERE EXISTS (SELECT FROM number WHERE n = id AND is_empty(n)) RETURNING id",
                "UPDATE cart SET version = 9 FROM number WHERE n = id AND is_empty(n) RETURNING id",
                "SELECT id FROM cart WHERE is_empty(id) FOR SHARE",
                "SELECT id FROM (SELECT id, is_empty(id) FROM cart) AS checked WHERE is_empty FOR UPDATE"
              })
          String sql) {
    ClientConnection holder = connect(2);
    holder.query(
        """
        CREATE TABLE cart (id int PRIMARY KEY, version int);
        CREATE TABLE item (cart_id int PRIMARY KEY);
        CREATE TABLE number AS SELECT generate_series(1, 1000) AS n;
        INSERT INTO cart SELECT n, 0 FROM number;
        CREATE FUNCTION is_empty(int) RETURNS boolean RETURN NOT EXISTS (SELECT FROM item WHERE cart_id = $1)
        """);
    holder.query(
        "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE cart SET version = %s WHERE id = 1000; INSERT INTO item VALUES (1000)"
            .formatted(newVersion));
    ClientConnection session = connect(FOLLOWER);
    var pending =
        session.sendQuery(
            "BEGIN ISOLATION LEVEL READ COMMITTED; WITH locked AS (%s) SELECT count(*) FROM locked"
                .formatted(sql));
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(pending).isNotDone();
    holder.query("COMMIT");
    assertThat(session.awaitLastReply(pending)).startsWith("D(999)");
  }

  @CartesianTest
  void derivedTableWithVolatileValuesKeepsItsRow(
      @CartesianTest.Values(
              strings = {
                "SELECT id FROM job, LATERAL (SELECT claim(job.id) AS ok) attempt WHERE ok FOR UPDATE OF job",
                "SELECT id FROM job, LATERAL (SELECT claim(n) AS ok FROM number WHERE n = id) attempt WHERE ok FOR UPDATE OF job",
                "SELECT id FROM job LEFT JOIN LATERAL (SELECT claim(job.id) AS ok) attempt ON true WHERE ok FOR UPDATE OF job",
                "UPDATE job SET version = 9 FROM (SELECT n, random() FROM number WHERE claim(n)) accepted WHERE id = n RETURNING id"
              })
          String sql) {
    ClientConnection holder = connect(2);
    holder.query(
        """
        CREATE TABLE job (id int PRIMARY KEY, version int);
        CREATE TABLE claimed (job_id int PRIMARY KEY);
        CREATE TABLE number AS SELECT generate_series(1, 2) AS n;
        INSERT INTO job SELECT n, 0 FROM number;
        CREATE FUNCTION claim(int) RETURNS boolean LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO claimed VALUES ($1) ON CONFLICT DO NOTHING; RETURN FOUND; END'
        """);
    holder.query("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE job SET version = 1 WHERE id = 1");
    ClientConnection session = connect(FOLLOWER);
    var pending =
        session.sendQuery(
            "BEGIN ISOLATION LEVEL READ COMMITTED; WITH locked AS (%s) SELECT count(*) FROM locked"
                .formatted(sql));
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(pending).isNotDone();
    holder.query("COMMIT");
    assertThat(session.awaitLastReply(pending)).startsWith("D(2)");
  }
}
