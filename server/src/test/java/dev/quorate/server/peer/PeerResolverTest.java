package dev.quorate.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;

class PeerResolverTest {
  private InetAddress publishedAddress;
  private int lookupCount;
  private final PeerResolver resolver =
      new PeerResolver(host -> {
        lookupCount++;
        if (publishedAddress == null) {
          throw new UnknownHostException(host);
        }
        return new InetAddress[] {publishedAddress};
      });

  @Test
  void keepsTheLastAddressThroughAnOutageAndFollowsAMove() throws UnknownHostException {
    InetAddress firstAddress = InetAddress.ofLiteral("127.0.0.2");
    publishedAddress = firstAddress;
    assertThat(resolver.resolveHost("db1", ChannelKind.CONTROL)).isEqualTo(firstAddress);

    publishedAddress = null;
    assertThat(resolver.resolveHost("db1", ChannelKind.FORWARDING)).isEqualTo(firstAddress);
    assertThat(lookupCount).isOne();
    assertThat(resolver.resolveHost("db1", ChannelKind.CONTROL)).isEqualTo(firstAddress);
    assertThatThrownBy(() -> resolver.resolveHost("db2", ChannelKind.FORWARDING))
        .isInstanceOf(UnknownHostException.class);

    publishedAddress = InetAddress.ofLiteral("127.0.0.3");
    assertThat(resolver.resolveHost("db1", ChannelKind.CONTROL)).isEqualTo(publishedAddress);
    assertThat(resolver.resolveHost("db1", ChannelKind.FORWARDING)).isEqualTo(publishedAddress);
  }
}
