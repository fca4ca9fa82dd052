package dev.quorate.cli.migrate;

import java.io.IOException;
import java.util.List;

/** A state that the operator must change before the migration can continue. */
final class MigrationException extends IOException {
  private static final long serialVersionUID = 1;

  MigrationException(String message) {
    super(message);
  }

  /** Prints {@code findings}, and throws {@code advice} if there are any. */
  static void requireNone(List<String> findings, String advice) throws MigrationException {
    if (!findings.isEmpty()) {
      findings.forEach(System.out::println);
      throw new MigrationException(advice);
    }
  }
}
