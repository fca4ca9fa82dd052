package dev.quorate.server.simulation;

import java.util.List;
import java.util.function.Function;

/**
 * A statement, and its meaning in the serial model.
 *
 * @param subject the account of an {@code UPDATE_ACCOUNT} or of a {@code LOCKING_READ} FOR UPDATE,
 *     the key of an {@code ADVISORY_LOCK}, or the tag of an {@code INSERT_ENTRY}
 * @param copyData the input of COPY FROM, or null
 * @param model applies the statement to a state, and returns the reply without generated values
 */
record Operation(
    Kind kind,
    int subject,
    String sql,
    List<String> parameters,
    Function<ModelState, String> model,
    String copyData) {
  Operation(
      Kind kind,
      int subject,
      String sql,
      List<String> parameters,
      Function<ModelState, String> model) {
    this(kind, subject, sql, parameters, model, null);
  }

  enum Kind {
    BEGIN,
    COMMIT,
    ROLLBACK,
    SAVEPOINT,
    ROLLBACK_TO_SAVEPOINT,
    DECLARE_CURSOR,
    FETCH,
    READ,
    LOCKING_READ,
    ADVISORY_LOCK,
    READ_CURRVAL,
    REVEAL_ID,
    UPDATE_ACCOUNT,
    INSERT_ENTRY,
    OTHER_WRITE;

    boolean writes() {
      return this == UPDATE_ACCOUNT || this == INSERT_ENTRY || this == OTHER_WRITE;
    }

    boolean returnsGeneratedValue() {
      return this == READ_CURRVAL || this == REVEAL_ID || this == INSERT_ENTRY;
    }
  }

  static final Operation COMMIT =
      new Operation(Kind.COMMIT, 0, "COMMIT", List.of(), ModelState::checkDeferredConstraints);
  static final Operation ROLLBACK = createFixed(Kind.ROLLBACK, "ROLLBACK", "ROLLBACK");
  static final Operation SAVEPOINT = createFixed(Kind.SAVEPOINT, "SAVEPOINT s", "SAVEPOINT");
  static final Operation ROLLBACK_TO_SAVEPOINT =
      createFixed(Kind.ROLLBACK_TO_SAVEPOINT, "ROLLBACK TO s", "ROLLBACK");

  /** Returns a statement whose command tag is always {@code tag}. */
  static Operation createFixed(Kind kind, String sql, String tag) {
    return new Operation(kind, 0, sql, List.of(), _ -> "C(" + tag + ")");
  }

  String formatWithLiterals() {
    String text = sql;
    for (int index = 0; index < parameters.size(); index++) {
      String value = parameters.get(index);
      text = text.replace("$" + (index + 1), value.startsWith("<") ? "'" + value + "'" : value);
    }
    return text;
  }
}
