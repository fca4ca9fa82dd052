package dev.quorate.cli;

import dev.quorate.cli.admin.ArchiveCommand;
import dev.quorate.cli.admin.BackupCommand;
import dev.quorate.cli.admin.MemberCommand;
import dev.quorate.cli.admin.RecoverCommand;
import dev.quorate.cli.admin.RestoreCommand;
import dev.quorate.cli.admin.SwitchoverCommand;
import dev.quorate.cli.admin.VerifyCommand;
import dev.quorate.cli.bench.BenchCommand;
import dev.quorate.cli.bench.DemoCommand;
import dev.quorate.cli.migrate.MigrateCommand;
import dev.quorate.server.BuildVersion;
import dev.quorate.storage.rows.RowStoreException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.sql.SQLException;
import java.util.Locale;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of {@code bin/quorate}. */
@Command(
    name = "quorate",
    description = "A replicated SQL database that speaks the PostgreSQL protocol.",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    sortOptions = false,
    usageHelpAutoWidth = true,
    versionProvider = QuorateCommand.class,
    subcommands = {
      DemoCommand.class,
      DevCommand.class,
      ServerCommand.class,
      StatusCommand.class,
      BenchCommand.class,
      MigrateCommand.class,
      SwitchoverCommand.class,
      MemberCommand.class,
      VerifyCommand.class,
      BackupCommand.class,
      ArchiveCommand.class,
      RestoreCommand.class,
      RecoverCommand.class,
    })
public final class QuorateCommand implements IVersionProvider {
  public static void main(String[] arguments) {
    // Stored text, file names and messages must not get the digits of the host's locale.
    Locale.setDefault(Locale.ROOT);
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new QuorateCommand())
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(QuorateCommand::reportUsageError)
        .setExecutionExceptionHandler(QuorateCommand::reportFailure);
  }

  @Override
  public String[] getVersion() {
    return new String[] {"quorate " + BuildVersion.CURRENT};
  }

  /** Lists the subcommands, if there are any, but not the options, which would hide the message. */
  private static int reportUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    CommandSpec spec = command.getCommandSpec();
    PrintWriter output = command.getErr();
    output.println(spec.qualifiedName() + ": " + error.getMessage());
    UnmatchedArgumentException.printSuggestions(error, output);
    if (spec.subcommands().isEmpty()) {
      output.println("'" + spec.qualifiedName() + " --help' lists the options.");
    } else {
      command.usage(output);
    }
    return spec.exitCodeOnInvalidInput();
  }

  /** Prints one line for a failure that the user can act on, and a stack trace for a defect. */
  private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    String message =
        switch (failure) {
          case SQLException e -> e.getMessage() + " (SQLSTATE " + e.getSQLState() + ")";
          case FileSystemException e -> e.getClass().getSimpleName() + ": " + e.getMessage();
          case IOException _, RowStoreException _, TimeoutException _, IllegalArgumentException _ ->
              failure.getMessage();
          default -> throw failure;
        };
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
    return 1;
  }
}
