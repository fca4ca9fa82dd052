package dev.quorate.server.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** {@code DateStyle} and {@code client_encoding} in the extended protocol. */
class ClientSettingsTest extends WireSessionTest {
  @Test
  void dateStyleParameterKeepsTheFieldOrderOfTheOptions() throws SQLException {
    try (Connection connection =
        cluster.connect(nodeId, "user=quorate&options=-c%20DateStyle=SQL,DMY")) {
      assertThat(TestCluster.queryValue(connection, "SHOW DateStyle")).isEqualTo("ISO, DMY");
    }
  }

  @Test
  void everyDateStyleOptionIsApplied() throws SQLException {
    String options = "-c%20DateStyle=DMY%20-c%20DateStyle=SQL";
    try (Connection connection = cluster.connect(nodeId, "user=quorate&options=" + options)) {
      assertThat(TestCluster.queryValue(connection, "SHOW DateStyle")).isEqualTo("ISO, DMY");
    }
  }

  @Test
  void portalKeepsTheFieldOrderOfItsBind() throws IOException {
    client.query("BEGIN; SET DateStyle = 'German'");
    client.parse("", "SELECT $1::date, '03/04/2026'::date, $2::timestamptz");
    client
        .add(
            'B',
            "p",
            "",
            (short) 0,
            (short) 2,
            8,
            encodeLatin1("1/2/2026"),
            8,
            encodeLatin1("5/6/2026"),
            (short) 0)
        .sync();
    client.query("SET DateStyle = 'ISO, MDY'");
    assertThat(client.execute("p", 0).sync())
        .startsWith("D(2026-02-01,2026-04-03,2026-06-05 00:00:00+00)");
  }

  @Test
  void preparedStatementKeepsADateThatIsInvalidInTheNewOrder() throws IOException {
    client.query("SET DateStyle = DMY; PREPARE q AS SELECT '13/02/2020'::date");
    client.query("SET DateStyle = MDY");
    assertThat(client.query("EXECUTE q")).contains("D(2020-02-13)");
  }

  @Test
  void suspendedPortalUsesTheStyleOfEachExecute() throws IOException {
    client.query("BEGIN");
    client
        .parse("", "SELECT date '2026-01-31' + i FROM generate_series(1, 4) i")
        .bind("p", "")
        .add('D', 'P', "p");
    assertThat(client.execute("p", 1).sync()).contains("D(2026-02-01)");
    client.query("SET DateStyle = 'SQL, DMY'");
    assertThat(client.execute("p", 1).sync()).contains("D(02/02/2026)");
    client.query("SET DateStyle = MDY");
    assertThat(client.execute("p", 1).sync()).contains("D(02/03/2026)");
  }

  @Test
  void pipelinedMessagesHaveTheNewEncoding() throws IOException {
    client.run("SELECT 1").run("SET client_encoding = LATIN1");
    client.add('P', "", encodeLatin1("SELECT ascii('\u00e9'), ascii($1), ascii($2)\0"), (short) 0);
    client.add(
        'B',
        "",
        "",
        (short) 2,
        (short) 0,
        (short) 1,
        (short) 2,
        1,
        encodeLatin1("\u00e8"),
        1,
        encodeLatin1("\u00e7"),
        (short) 0);
    // These bytes are also valid UTF-8.
    client.execute("", 0).run("SELECT length('\u00e9')");
    assertThat(client.sync()).contains("D(233,232,231)", "D(2)", "S(client_encoding=LATIN1)");
  }

  @Test
  void notificationIsConverted() throws IOException {
    try (WireClient listener = connect()) {
      listener.query("LISTEN news");
      client.query("SET client_encoding = LATIN1; LISTEN news");
      client.query("SELECT pg_notify('news', chr(233))");
      assertThat(listener.readUntil('A')).isEqualTo("A(news,\u00e9)");
      client.query("SELECT 1");
      listener.query("SELECT pg_notify('news', chr(8364))");
      assertThat(client.readUntil('A')).isEqualTo("A(news,\\u20AC)");
    }
  }

  @Test
  void cursorRefusesAnotherEncoding() throws IOException {
    client.query("DECLARE letters CURSOR WITH HOLD FOR SELECT chr(233)");
    client.query("SET client_encoding = LATIN1");
    assertThat(client.query("FETCH letters")).contains("E(0A000)");
  }

  private static byte[] encodeLatin1(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
