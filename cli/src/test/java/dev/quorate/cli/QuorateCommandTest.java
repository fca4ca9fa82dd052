package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.storage.rows.RowStore;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.Model.CommandSpec;

class QuorateCommandTest {
  @Test
  void reportsARowStoreFailureInOneLine(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("CURRENT"), "damaged");
    Callable<RowStore> openStore = () -> RowStore.open(directory, 64 << 20);
    StringWriter errors = new StringWriter();

    int exitCode =
        QuorateCommand.createCommandLine()
            .addSubcommand("open", CommandSpec.wrapWithoutInspection(openStore))
            .setErr(new PrintWriter(errors))
            .execute("open");

    assertThat(exitCode).isEqualTo(1);
    assertThat(errors.toString()).startsWith("quorate open: row store: ").hasLineCount(1);
  }
}
