package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.NodeConfig;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class CertificateReloadTest {
  @TempDir Path directory;

  @Test
  void servesANewCertificateOnceItsKeyFitsAndKeepsSessions() throws Exception {
    X509Bundle first = createBundle("first");
    X509Bundle second = createBundle("second");
    Path certificate = writeFile("certificate", first.getCertificatePEM());
    Path key = writeFile("key", first.getPrivateKeyPEM());
    var secrets = new NodeConfig.Secrets("secret", null, certificate, key, true);
    try (TestCluster cluster = new TestCluster(directory.resolve("data"), secrets, 100);
        Connection open = connectTrusting(cluster, first)) {
      execute(open, "BEGIN; CREATE TABLE kept (id int)");
      writeFile("certificate", second.getCertificatePEM());
      Thread.sleep(Duration.ofSeconds(1));
      connectTrusting(cluster, first).close();

      writeFile("key", second.getPrivateKeyPEM());
      while (!isPresented(cluster, second)) {
        Thread.sleep(50);
      }
      assertThat(isPresented(cluster, first)).isFalse();
      execute(open, "COMMIT");
      assertThat(queryValue(open, "SELECT count(*) FROM kept")).isEqualTo("0");
    }
  }

  private boolean isPresented(TestCluster cluster, X509Bundle bundle) throws IOException {
    try (Connection _ = connectTrusting(cluster, bundle)) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private Connection connectTrusting(TestCluster cluster, X509Bundle bundle)
      throws IOException, SQLException {
    return cluster.connect(
        COORDINATOR,
        "user=quorate&password=secret&channelBinding=require&sslmode=verify-ca&sslrootcert="
            + writeFile("root", bundle.getCertificatePEM()));
  }

  private Path writeFile(String name, String contents) throws IOException {
    return Files.writeString(directory.resolve(name), contents);
  }

  private static X509Bundle createBundle(String name) throws Exception {
    return new CertificateBuilder()
        .subject("CN=" + name)
        .ecp256()
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }
}
