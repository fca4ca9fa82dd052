package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about the state of a session: settings, prepared statements and cursors. */
public sealed interface SessionStatement extends Statement {
  /**
   * {@code SET}. The special forms set {@code timezone}, {@code client_encoding}, {@code
   * search_path}, {@code role} and {@code session_authorization}.
   *
   * @param name in lower case
   * @param values each word, string or number, unquoted; empty for {@code DEFAULT}
   */
  record SetVariable(String name, List<String> values, boolean local) implements SessionStatement {}

  record SetSessionCharacteristics(TransactionStatement.Modes modes) implements SessionStatement {}

  /** {@code RESET}; {@code name} is in lower case, and null for {@code ALL}. */
  record Reset(@Nullable String name) implements SessionStatement {}

  /** {@code SHOW}; {@code name} is in lower case, and null for {@code ALL}. */
  record Show(@Nullable String name) implements SessionStatement {}

  /** {@code PREPARE}; {@code statementText} is the source of {@code statement}. */
  record Prepare(
      String name, List<TypeName> parameterTypes, DataStatement statement, String statementText)
      implements SessionStatement {}

  record Execute(String name, List<Expr> arguments) implements SessionStatement {}

  /** {@code DEALLOCATE}; {@code name} is null for {@code ALL}. */
  record Deallocate(@Nullable String name) implements SessionStatement {}

  enum DiscardTarget {
    ALL,
    PLANS,
    SEQUENCES,
    TEMP
  }

  record Discard(DiscardTarget target) implements SessionStatement {}

  /** {@code DECLARE}; {@code queryText} is the source of {@code query}. */
  record DeclareCursor(
      String name, boolean binary, boolean scroll, boolean hold, Query query, String queryText)
      implements SessionStatement {}

  enum FetchDirection {
    FORWARD,
    BACKWARD,
    ABSOLUTE,
    RELATIVE
  }

  /**
   * {@code FETCH} or {@code MOVE}. {@code NEXT} is {@code FORWARD 1}, {@code PRIOR} is {@code
   * BACKWARD 1}, {@code FIRST} is {@code ABSOLUTE 1} and {@code LAST} is {@code ABSOLUTE -1}.
   *
   * @param count {@link Long#MAX_VALUE} for {@code ALL}; it may be negative
   */
  record Fetch(String cursorName, FetchDirection direction, long count, boolean isMove)
      implements SessionStatement {}

  /** {@code CLOSE}; {@code name} is null for {@code ALL}. */
  record CloseCursor(@Nullable String name) implements SessionStatement {}

  /** {@code UNLISTEN}, whose {@code channel} is null for {@code *}. */
  record Unlisten(@Nullable String channel) implements SessionStatement {}
}
