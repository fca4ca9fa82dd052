package dev.quorate.cluster.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.Launcher;
import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The locale of a process changes neither its secrets nor what it stores. */
class LocaleIT {
  @TempDir Path directory;

  @Test
  void nodeWithAPasswordStartsInALocaleWithItsOwnDigits() throws Exception {
    Path passwordFile = Files.writeString(directory.resolve("password"), "secret");
    try (LocalCluster cluster = startNode(passwordFile, "-Duser.language=fa -Duser.country=IR")) {
      listMembers(cluster, passwordFile).assertSuccess();
    }
  }

  @Test
  void passwordInTheEnvironmentIsUtf8InThePosixLocale() throws Exception {
    Path passwordFile = Files.writeString(directory.resolve("password"), "пароль");
    Path wrongFile = Files.writeString(directory.resolve("wrong"), "ошибка");
    Path malformedFile = Files.writeString(directory.resolve("malformed"), "café", ISO_8859_1);
    try (LocalCluster cluster = startNode(passwordFile, "")) {
      listMembers(cluster, passwordFile).assertSuccess();
      assertThat(listMembers(cluster, wrongFile).output()).contains("authentication failed");
      assertThat(listMembers(cluster, malformedFile).output())
          .contains("QUORATE_PASSWORD is not valid UTF-8");
    }
  }

  private LocalCluster startNode(Path passwordFile, String javaOptions) throws Exception {
    return AdminCommands.createBuilder(directory.resolve("cluster"))
        .nodeCount(1)
        .environment("QUORATE_PASSWORD_FILE", passwordFile.toString())
        .environment("QUORATE_JAVA_OPTIONS", javaOptions)
        .start();
  }

  /** A shell sets the variable, since this JVM would encode it in its own locale. */
  private static CommandResult listMembers(LocalCluster cluster, Path passwordFile)
      throws Exception {
    ProcessBuilder builder =
        Launcher.createProcessBuilder(
            List.of("member", "list", "--hosts=" + cluster.getSqlAddresses().getFirst()));
    String script = "QUORATE_PASSWORD=$(cat \"$0\") exec \"$@\"";
    builder.command().addAll(0, List.of("sh", "-c", script, passwordFile.toString()));
    builder.environment().put("LC_ALL", "C");
    return CommandResult.run(builder);
  }
}
