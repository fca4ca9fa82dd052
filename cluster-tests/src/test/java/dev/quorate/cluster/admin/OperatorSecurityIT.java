package dev.quorate.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.Launcher;
import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Operator commands against a node that has a password and a certificate for localhost. */
class OperatorSecurityIT {
  private static final String PASSWORD = "secret";

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Path certificateFile;

  @BeforeAll
  static void startCluster() throws Exception {
    X509Bundle bundle = createCertificate();
    certificateFile = Files.writeString(directory.resolve("node.crt"), bundle.getCertificatePEM());
    Path keyFile = Files.writeString(directory.resolve("node.key"), bundle.getPrivateKeyPEM());
    cluster =
        AdminCommands.createBuilder(directory.resolve("cluster"))
            .nodeCount(1)
            .environment("QUORATE_PASSWORD", PASSWORD)
            .environment("QUORATE_TLS_CERTIFICATE_FILE", certificateFile.toString())
            .environment("QUORATE_TLS_KEY_FILE", keyFile.toString())
            .start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void rootCertificateChecksTheIssuerAndTheHostName() throws Exception {
    String trusted = "--sslrootcert=" + certificateFile;
    Path otherFile =
        Files.writeString(directory.resolve("other.crt"), createCertificate().getCertificatePEM());

    runCommand("localhost", "verify", trusted).assertSuccess();
    runCommand("127.0.0.1", "verify", trusted, "--sslmode=verify-ca").assertSuccess();
    assertThat(runCommand("127.0.0.1", "verify", trusted).output())
        .contains("could not be verified");
    assertThat(runCommand("localhost", "verify", "--sslrootcert=" + otherFile).output())
        .contains("SSL error");
  }

  @Test
  void dataAndBackupFilesArePrivateToTheirOwner() throws Exception {
    Path backup = Files.createDirectory(directory.resolve("backup"));
    Files.setPosixFilePermissions(backup, PosixFilePermissions.fromString("rwxr-xr-x"));

    runCommand("127.0.0.1", "backup", backup.toString()).assertSuccess();
    cluster.stop(1);

    for (Path root : List.of(backup, cluster.getDataDirectory(1))) {
      try (Stream<Path> paths = Files.walk(root)) {
        assertThat(paths)
            .hasSizeGreaterThan(2)
            .allSatisfy(path ->
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                    .as("%s", path)
                    .endsWith("------"));
      }
    }
    cluster.start(1);
    cluster.waitUntilCaughtUp();
  }

  @Test
  void commandsIgnoreTheOverloadsAndDefaultsOfUsers() throws Exception {
    try (Connection connection =
            DriverManager.getConnection(cluster.getJdbcUrl(1), "quorate", PASSWORD);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE shipment (id int PRIMARY KEY); CREATE ROLE app");
      statement.execute("ALTER DATABASE quorate SET role = app");
      for (String signature :
          List.of(
              "quote_ident(name)", "quorate_read_backup(varchar)", "quorate_verify_table(int8)")) {
        statement.execute(
            "CREATE FUNCTION public.%s RETURNS text LANGUAGE plpgsql AS $$ BEGIN RAISE 'overload'; END $$"
                .formatted(signature));
      }
    }
    runCommand("127.0.0.1", "verify").assertSuccess();
    runCommand("127.0.0.1", "backup", directory.resolve("overloaded").toString()).assertSuccess();
  }

  private static X509Bundle createCertificate() throws Exception {
    return new CertificateBuilder()
        .subject("CN=localhost")
        .ecp256()
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private static CommandResult runCommand(String host, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--hosts=" + host + ":" + cluster.getSqlPort(1));
    ProcessBuilder builder = Launcher.createProcessBuilder(command);
    builder.environment().put("QUORATE_PASSWORD", PASSWORD);
    return CommandResult.run(builder);
  }
}
