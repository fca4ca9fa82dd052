package dev.quorate.server.execution;

import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.parser.StatementNormalizer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One statement, in a form from which any node can prepare it.
 *
 * @param parameterTypeOids the declared types; 0 leaves one to be inferred
 * @param offset the index of {@code text} in the client's query, to which error positions refer
 * @param parsed the statement if this node has parsed it as part of that query
 */
public record StatementSource(
    String text, int[] parameterTypeOids, int offset, @Nullable SqlStatement parsed) {
  /** Parsing and planning a longer text would delay the other sessions of an event loop. */
  public static final int MAX_INLINE_LENGTH = 16 << 10;

  public static StatementSource of(SqlStatement statement) {
    return new StatementSource(
        statement.getText(), statement.getDeclaredTypeOids(), statement.getOffset(), statement);
  }

  /** Returns whether parts of the statement stay committed if its own transaction aborts. */
  public boolean commitsInSteps() {
    return parsed != null && commitsInSteps(parsed);
  }

  static boolean commitsInSteps(SqlStatement statement) {
    return statement.getSyntacticEffects().contains(Effect.COMMITS_IN_STEPS);
  }

  long computeQueryId() {
    return parsed != null ? parsed.getQueryId() : StatementNormalizer.computeQueryId(text);
  }

  SqlStatement resolve(SqlEngine engine) {
    return parsed != null
        ? parsed
        : Objects.requireNonNull(engine.prepare(text, parameterTypeOids), "statement");
  }
}
