package dev.quorate.cluster.faults;

/** The SQLSTATEs that the clients and the checks distinguish. */
final class SqlStates {
  static final String TRANSACTION_RESOLUTION_UNKNOWN = "08007";
  static final String DIVISION_BY_ZERO = "22012";
  static final String FOREIGN_KEY_VIOLATION = "23503";
  static final String UNIQUE_VIOLATION = "23505";
  static final String CHECK_VIOLATION = "23514";
  static final String SERIALIZATION_FAILURE = "40001";
  static final String DEADLOCK_DETECTED = "40P01";
  static final String QUERY_CANCELED = "57014";
  static final String ADMIN_SHUTDOWN = "57P01";
  static final String CANNOT_CONNECT_NOW = "57P03";

  private SqlStates() {}
}
