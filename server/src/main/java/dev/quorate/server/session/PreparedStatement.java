package dev.quorate.server.session;

import dev.quorate.pgwire.BackendEncoder.Column;
import dev.quorate.pgwire.FrontendMessage;
import dev.quorate.server.execution.Description;
import dev.quorate.server.execution.ResultSignature;
import dev.quorate.server.execution.StatementSource;
import dev.quorate.sql.Command;
import dev.quorate.sql.SqlStatement;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A statement of a session. Its plans are not the session's: each node's engine caches them. */
final class PreparedStatement {
  static final PreparedStatement EMPTY =
      new PreparedStatement(null, new Description(new int[0], null));

  private final @Nullable SqlStatement statement;
  private final @Nullable StatementSource source;
  private final @Nullable Description description;
  private final @Nullable ResultSignature resultSignature;
  private final boolean isPureQuery;
  private final @Nullable LiteralSource literalSource;

  /**
   * @param statement null for an empty query
   * @param description null if the statement has not been analyzed. An unnamed one is then analyzed
   *     by its execution, and a named one before its first use.
   */
  PreparedStatement(@Nullable SqlStatement statement, @Nullable Description description) {
    this(statement, description, false, null);
  }

  PreparedStatement(
      @Nullable SqlStatement statement,
      @Nullable Description description,
      boolean isPureQuery,
      @Nullable LiteralSource literalSource) {
    this.isPureQuery = isPureQuery;
    this.literalSource = literalSource;
    this.statement = statement;
    this.description = description;
    source = statement == null ? null : StatementSource.of(statement);
    List<Column> columns = description == null ? null : description.columns();
    resultSignature = columns == null ? null : ResultSignature.of(columns);
  }

  @Nullable SqlStatement getStatement() {
    return statement;
  }

  StatementSource getSource() {
    return Objects.requireNonNull(source, "source");
  }

  @Nullable Description getDescription() {
    return description;
  }

  @Nullable ResultSignature getResultSignature() {
    return resultSignature;
  }

  /** Returns whether the analysis has shown a query that has no side effect. */
  boolean isPureQuery() {
    return isPureQuery;
  }

  @Nullable LiteralSource getLiteralSource() {
    return literalSource;
  }

  /**
   * Returns whether {@code bind} must wait for the analysis. Each execution of an unnamed statement
   * infers the types anew, which would let a schema change give a binary value another meaning.
   */
  boolean needsAnalysis(FrontendMessage.Bind bind) {
    if (description != null || statement == null) {
      return false;
    }
    int[] typeOids = statement.getDeclaredTypeOids();
    var values = bind.parameterValues();
    for (int index = 0;
        index < values.length && bind.parameterFormats().covers(values.length);
        index++) {
      boolean isInferred = index >= typeOids.length || typeOids[index] == 0;
      if (isInferred && values[index] != null && bind.parameterFormats().isBinary(index)) {
        return true;
      }
    }
    return !bind.statementName().isEmpty();
  }

  Command getCommand() {
    return statement == null ? Command.OTHER : statement.getCommand();
  }

  /** See {@link Command#SELF_COMMITTING}. */
  boolean commitsAtOnce() {
    return getCommand() == Command.SELF_COMMITTING;
  }

  boolean isLong() {
    return statement != null && statement.getText().length() > StatementSource.MAX_INLINE_LENGTH;
  }

  int getParameterCount() {
    return statement == null ? 0 : statement.getParameterCount();
  }
}
