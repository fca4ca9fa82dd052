package dev.quorate.sql.function;

/** How long a function's result is fixed for given arguments, from longest to shortest. */
public enum Volatility {
  /** Forever: the call may be folded into a plan or used in an index. */
  IMMUTABLE('i'),
  /** For one statement. */
  STABLE('s'),
  VOLATILE('v');

  private final char code;

  Volatility(char code) {
    this.code = code;
  }

  /** Returns pg_proc.provolatile. */
  public char getCode() {
    return code;
  }
}
