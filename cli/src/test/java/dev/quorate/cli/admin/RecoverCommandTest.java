package dev.quorate.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.server.replica.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoverCommandTest {
  @Test
  void refusesTheDirectoryOfAnotherUserUnchanged(@TempDir Path directory) throws IOException {
    Files.createFile(directory.resolve("lock"));
    Path nodeFile = directory.resolve("node-id");
    // Only root can give a file away.
    if (Files.getAttribute(directory, "unix:uid").equals(0)) {
      Files.setAttribute(Files.writeString(nodeFile, "1\n"), "unix:uid", 12_345);
    } else {
      Files.createSymbolicLink(nodeFile, Path.of("/etc/passwd"));
    }
    RecoverCommand command = new RecoverCommand();
    command.dataDirectory = directory;

    assertThatThrownBy(command::call).hasMessageContaining("run the command as that user");
    assertThat(DataDirectory.listEntryNames(directory)).containsOnly("lock", "node-id");
  }
}
