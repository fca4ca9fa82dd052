package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Exclusion and domain constraints hold for local, forwarded and replayed transactions. */
class ExclusionRoutesTest extends ScriptedClusterTest {
  @ParameterizedTest
  @CsvSource({
    "off, READ COMMITTED",
    "off, SERIALIZABLE",
    "always, READ COMMITTED",
    "always, SERIALIZABLE"
  })
  void replayMeetsARowThatWasCommittedMeanwhile(String mode, String isolation) {
    ClientConnection writer = connect(FOLLOWER);
    writer.query(
        "CREATE TABLE booking (id int PRIMARY KEY, during int4range, EXCLUDE USING gist (during WITH &&))");
    writer.query("SET quorate.local_execution = " + mode);
    assertThat(writer.query("INSERT INTO booking VALUES (1, '[1,5)')")).doesNotContain("E(");
    assertThat(writer.query("INSERT INTO booking VALUES (2, '[4,6)')")).contains("E(23P01)");

    assertThat(
            writer.query(
                "BEGIN ISOLATION LEVEL "
                    + isolation
                    + "; INSERT INTO booking VALUES (3, '[10,20)')"))
        .doesNotContain("E(");
    failOver(true);
    assertThat(queryInOtherSession("INSERT INTO booking VALUES (4, '[15,16)')"))
        .doesNotContain("E(");
    assertThat(writer.query("COMMIT")).contains("E(");
    assertThat(writer.query("SELECT sum(id) FROM booking")).startsWith("D(5)");
    cluster.assertIdle();
  }

  @ParameterizedTest
  @CsvSource({"off", "always"})
  void replayMeetsADomainConstraintThatWasAddedMeanwhile(String mode) {
    ClientConnection writer = connect(FOLLOWER);
    writer.query(
        "CREATE DOMAIN amount AS int; CREATE TABLE entry (id int PRIMARY KEY, amounts amount)");
    writer.query("SET quorate.local_execution = " + mode);
    assertThat(writer.query("BEGIN; INSERT INTO entry VALUES (1, -1)")).doesNotContain("E(");
    failOver(true);
    assertThat(queryInOtherSession("ALTER DOMAIN amount ADD CHECK (VALUE > 0)"))
        .doesNotContain("E(");
    assertThat(writer.query("COMMIT")).contains("E(");
    assertThat(writer.query("SELECT count(*) FROM entry")).startsWith("D(0)");
    cluster.assertIdle();
  }
}
