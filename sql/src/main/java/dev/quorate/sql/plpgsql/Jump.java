package dev.quorate.sql.plpgsql;

/** A transfer of control. Statements return it until the one that owns this instance gets it. */
final class Jump {
  static final Jump RETURN = new Jump();
}
