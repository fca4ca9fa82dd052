package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

class NotificationTest extends WireSessionTest {
  @Test
  void deliversCommittedNotificationsOnceAndInOrder() throws IOException {
    queryInOtherSession("NOTIFY jobs, 'before'");
    client.query("LISTEN jobs; LISTEN \"Ends\"");
    try (WireClient sender = connect()) {
      sender.query("BEGIN; NOTIFY jobs, 'lost'; ROLLBACK");
      sender.query("NOTIFY jobs, 'failed'; SELECT 1 / 0");
      sender.query("BEGIN; INSERT INTO item VALUES (2); NOTIFY jobs, 'é'; NOTIFY other");
      sender.query("SAVEPOINT s; NOTIFY jobs, 'undone'; ROLLBACK TO s");
      sender.query("SELECT pg_notify('jobs', (n % 2)::text) FROM generate_series(1, 4) n");
      queryInOtherSession("NOTIFY jobs");
      assertThat(sender.query("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
    }
    assertThat(readNotifications()).isEqualTo("A(jobs,) A(jobs,é) A(jobs,1) A(jobs,0)");
  }

  @Test
  void listenerGetsNothingDuringItsTransaction() throws IOException {
    client.query("LISTEN jobs; LISTEN \"Ends\"");
    client.query("BEGIN; UNLISTEN jobs");
    queryInOtherSession("NOTIFY jobs, 'held'");
    assertThat(client.query("SELECT count(*) FROM item")).doesNotContain("A(");
    assertThat(client.query("ROLLBACK")).isEqualTo("C(ROLLBACK) A(jobs,held) Z(I)");
  }

  @Test
  void channelsFollowTheTransaction() throws IOException {
    client.query("LISTEN kept; LISTEN removed; LISTEN \"Ends\"");
    client.query("BEGIN; INSERT INTO item VALUES (2); LOCK item; LISTEN undone; ROLLBACK");
    client.query(
        "BEGIN; LOCK item; LISTEN added; UNLISTEN removed; NOTIFY added, 'own'; RESET ALL");
    assertThat(client.query("SELECT * FROM pg_listening_channels()"))
        .contains("D(Ends) D(added) D(kept) C");
    assertThat(client.query("COMMIT; NOTIFY undone; NOTIFY removed") + readNotifications())
        .containsOnlyOnce("A(")
        .contains("A(added,own)");
    client.query("DISCARD ALL");
    assertThat(client.query("SELECT pg_listening_channels()")).contains("C(SELECT 0)");
  }

  @Test
  void largeTransactionKeepsItsNotificationsInOrder() throws IOException {
    client.query("LISTEN jobs; LISTEN \"Ends\"");
    queryInOtherSession(
        "BEGIN; NOTIFY jobs, '1'; SAVEPOINT s; NOTIFY jobs, 'undone'; INSERT INTO item SELECT generate_series(2, 300000); ROLLBACK TO s; NOTIFY jobs, '2'; COMMIT");
    assertThat(readNotifications()).isEqualTo("A(jobs,1) A(jobs,2)");
  }

  @Test
  void replayAfterAFailoverNotifiesOnce() throws IOException {
    client.query("LISTEN jobs; LISTEN \"Ends\"");
    try (WireClient sender = new WireClient(cluster.getPort(TestCluster.FOLLOWER))) {
      sender.query("SET quorate.local_execution = off");
      sender.query(
          "BEGIN; INSERT INTO item VALUES (2); SELECT pg_notify('jobs', 'a'); NOTIFY jobs, 'b'");
      cluster.failOverTo(TestCluster.FOLLOWER);
      assertThat(sender.query("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
    }
    assertThat(readNotifications()).isEqualTo("A(jobs,a) A(jobs,b)");
  }

  @Test
  void refusesWhatPostgresRefuses() throws IOException {
    for (String arguments : List.of("NULL, ''", "repeat('c', 64), ''", "'c', repeat('é', 4000)")) {
      assertThat(client.query("SELECT pg_notify(" + arguments + ")")).contains("E(22023)");
    }
  }

  @Test
  void listenerThatStaysInATransactionIsEndedAtTheLimit() throws IOException {
    client.query("LISTEN jobs");
    client.query("BEGIN");
    long rowCount = Runtime.getRuntime().maxMemory() / 32 / 15_000 / 10;
    for (int round = 0; round < 11; round++) {
      assertThat(
              queryInOtherSession(
                  "SELECT count(pg_notify('jobs', rpad(n::text, 7900))) FROM generate_series(1, "
                      + rowCount
                      + ") n"))
          .doesNotContain("E(");
    }
    assertThat(client.readUntil('Z')).isEqualTo("E(54000) EOF");
  }

  @Test
  void listenersShareOneCopyOfEachNotification() throws IOException {
    // At 8 bytes for each listener, these would exceed the limit of a 32nd of the heap.
    long notificationCount = Runtime.getRuntime().maxMemory() / 32 / 400;
    List<WireClient> listeners = new ArrayList<>();
    try {
      while (listeners.size() < 40) {
        listeners.add(connect());
        listeners.getLast().query("LISTEN jobs");
        listeners.getLast().query("BEGIN");
      }
      assertThat(
              queryInOtherSession(
                  "SELECT count(pg_notify('jobs', n::text)) FROM generate_series(1, %d) n"
                      .formatted(notificationCount)))
          .doesNotContain("E(");
      for (WireClient listener : listeners) {
        assertThat(listener.query("SELECT id FROM item")).doesNotContain("E(").endsWith("Z(T)");
      }
    } finally {
      for (WireClient listener : listeners) {
        listener.close();
      }
    }
  }

  @Test
  void idleListenerGetsSeveralTurnsOfInterleavedChannelsInOrder() throws IOException {
    client.query("LISTEN jobs0; LISTEN jobs1; LISTEN \"Ends\"");
    queryInOtherSession(
        "SELECT count(pg_notify('jobs' || n % 3, n::text)) FROM generate_series(1, 3000) n");
    for (int number = 1; number <= 3_000; number++) {
      if (number % 3 < 2) {
        assertThat(client.readUntil('A')).isEqualTo("A(jobs%d,%d)", number % 3, number);
      }
    }
    assertThat(readNotifications()).isEmpty();
  }

  /** Returns what precedes a last notification. */
  private String readNotifications() throws IOException {
    queryInOtherSession("NOTIFY \"Ends\"");
    StringJoiner transcript = new StringJoiner(" ");
    for (String text = client.readUntil('A');
        !text.equals("A(Ends,)");
        text = client.readUntil('A')) {
      assertThat(text).startsWith("A(");
      transcript.add(text);
    }
    return transcript.toString();
  }
}
