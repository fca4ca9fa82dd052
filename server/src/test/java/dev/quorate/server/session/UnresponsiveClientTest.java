package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** After a partition, a node cannot tell a client that has left until its next retransmission. */
@Timeout(60)
class UnresponsiveClientTest {
  private static final String TRY_LOCK = "SELECT FROM account FOR UPDATE NOWAIT";

  @Test
  void rejoinedFollowerTakesNoLockUntilItsClientAcknowledges(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        WireClient healthy = new WireClient(cluster.getPort(COORDINATOR));
        WireClient neighbor = new WireClient(cluster.getPort(FOLLOWER))) {
      neighbor.query("CREATE TABLE account (id int PRIMARY KEY); INSERT INTO account VALUES (1)");
      EpollSocketChannel client =
          (EpollSocketChannel)
              new Bootstrap()
                  .group(cluster.getNode(COORDINATOR).getEventLoopGroup())
                  .channel(EpollSocketChannel.class)
                  .handler(new ChannelInboundHandlerAdapter())
                  .connect(InetAddress.getLoopbackAddress(), cluster.getPort(FOLLOWER))
                  .sync()
                  .channel();
      ByteArrayOutputStream startup = new ByteArrayOutputStream();
      WireMessages.writeBody(
          startup, 3 << 16, "user", "quorate", "quorate.local_execution", "off", "");
      client.writeAndFlush(Unpooled.wrappedBuffer(startup.toByteArray())).sync();
      TestCluster.waitUntil(
          () -> neighbor.query("SELECT count(*) FROM pg_stat_activity").contains("D(2)"));

      cluster.announceElection(false);
      cluster.getNode(FOLLOWER).closeForwardingChannels();
      cluster.getNode(FOLLOWER).awaitViewRefresh();
      PacketFilter.setDropping(client, true);
      ByteArrayOutputStream queries = new ByteArrayOutputStream();
      for (String sql : new String[] {"BEGIN", "SELECT FROM account FOR UPDATE"}) {
        queries.write('Q');
        WireMessages.writeBody(queries, sql);
      }
      client.writeAndFlush(Unpooled.wrappedBuffer(queries.toByteArray())).sync();
      cluster.getNode(FOLLOWER).awaitViewRefresh();
      cluster.getNode(FOLLOWER).awaitViewRefresh();
      // The node's loops have read the queries. By two more timeouts, its reply has had one too.
      int expectedCount = client.tcpInfo().retransmits() + 2;
      TestCluster.waitUntil(() -> client.tcpInfo().retransmits() >= expectedCount);
      cluster.announceCoordinator(COORDINATOR);

      for (int id = 2; id < 20; id++) {
        assertThat(neighbor.query("INSERT INTO account VALUES (" + id + ")")).startsWith("C(");
      }
      assertThat(healthy.query(TRY_LOCK)).contains("C(SELECT");

      PacketFilter.setDropping(client, false);
      TestCluster.waitUntil(() -> healthy.query(TRY_LOCK).contains("E(55P03)"));
      client.close().sync();
    }
  }
}
