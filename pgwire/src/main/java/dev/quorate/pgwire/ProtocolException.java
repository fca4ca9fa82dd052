package dev.quorate.pgwire;

/** Input that violates the protocol or a limit, or a failed authentication. */
public final class ProtocolException extends RuntimeException {
  private static final long serialVersionUID = 1;

  static final String PROTOCOL_VIOLATION = "08P01";
  static final String FEATURE_NOT_SUPPORTED = "0A000";
  static final String CHARACTER_NOT_IN_REPERTOIRE = "22021";
  static final String INVALID_AUTHORIZATION = "28000";
  static final String INVALID_PASSWORD = "28P01";
  static final String PROGRAM_LIMIT_EXCEEDED = "54000";

  private final String sqlState;

  public ProtocolException(String sqlState, String message) {
    super(message, null, false, false);
    this.sqlState = sqlState;
  }

  static ProtocolException createViolation(String message) {
    return new ProtocolException(PROTOCOL_VIOLATION, message);
  }

  public String getSqlState() {
    return sqlState;
  }
}
