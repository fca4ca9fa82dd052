package dev.quorate.server.diagnostics;

/** Bounds the statement texts that are kept, shown and logged. */
public final class QueryTexts {
  private static final int MAX_LENGTH = 1_024;

  private QueryTexts() {}

  public static String truncate(String sql) {
    if (sql.length() <= MAX_LENGTH) {
      return sql;
    }
    boolean splitsCharacter = Character.isHighSurrogate(sql.charAt(MAX_LENGTH - 1));
    return sql.substring(0, splitsCharacter ? MAX_LENGTH - 1 : MAX_LENGTH);
  }
}
