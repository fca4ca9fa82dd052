package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import java.util.Locale;

/** COMMIT and ROLLBACK. */
final class TransactionCommands {
  private TransactionCommands() {}

  static Action parseCommand(BodyScanner scanner) {
    String command = scanner.next().text().toUpperCase(Locale.ROOT);
    var _ = scanner.accept("and", "chain") || scanner.accept("and", "no", "chain");
    return _ -> {
      throw SqlException.unsupported(command + " in a routine or a DO block");
    };
  }
}
