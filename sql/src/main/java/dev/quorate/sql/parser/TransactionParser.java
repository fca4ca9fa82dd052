package dev.quorate.sql.parser;

import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.ast.TransactionStatement.IsolationLevel;
import dev.quorate.sql.ast.TransactionStatement.Modes;

/** Parses transaction control. */
final class TransactionParser {
  private TransactionParser() {}

  static TransactionStatement parseStatement(TokenStream tokens) {
    String keyword = tokens.next().text();
    switch (keyword) {
      case "savepoint" -> {
        return new TransactionStatement.Savepoint(tokens.parseName());
      }
      case "release" -> {
        return new TransactionStatement.ReleaseSavepoint(parseSavepointName(tokens));
      }
      case "start" -> {
        tokens.expect("transaction");
        return new TransactionStatement.Begin(parseModes(tokens), true);
      }
      default -> {}
    }
    tokens.refuse("prepared", "two-phase commit");
    tokens.acceptEither("work", "transaction");
    if (keyword.equals("begin")) {
      return new TransactionStatement.Begin(parseModes(tokens), false);
    }
    if (keyword.equals("rollback") && tokens.accept("to")) {
      return new TransactionStatement.RollbackToSavepoint(parseSavepointName(tokens));
    }
    boolean chain = !tokens.accept("and", "no", "chain") && tokens.accept("and", "chain");
    return keyword.equals("commit") || keyword.equals("end")
        ? new TransactionStatement.Commit(chain)
        : new TransactionStatement.Rollback(chain);
  }

  /** Parses the modes, if any, up to the end of the statement. */
  static Modes parseModes(TokenStream tokens) {
    IsolationLevel isolation = null;
    Boolean readOnly = null;
    Boolean deferrable = null;
    while (!tokens.isAtStatementEnd()) {
      if (tokens.accept("isolation")) {
        tokens.expect("level");
        isolation = tokens.expectKeywords(IsolationLevel.values());
      } else if (tokens.accept("read")) {
        readOnly = tokens.expectEither("only", "write");
      } else {
        deferrable = !tokens.accept("not");
        tokens.expect("deferrable");
      }
      if (tokens.accept(",")) {
        tokens.require(!tokens.isAtStatementEnd());
      }
    }
    return new Modes(isolation, readOnly, deferrable);
  }

  private static String parseSavepointName(TokenStream tokens) {
    if (tokens.isAt("savepoint") && tokens.peek(1).isName()) {
      tokens.next();
    }
    return tokens.parseName();
  }
}
