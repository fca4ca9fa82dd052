package dev.quorate.cli.migrate;

import java.io.IOException;

/** A state that the operator must change before the migration can continue. */
final class MigrationException extends IOException {
  private static final long serialVersionUID = 1;

  MigrationException(String message) {
    super(message);
  }
}
