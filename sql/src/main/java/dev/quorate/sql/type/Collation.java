package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;

/**
 * A collation of text. All of them sort by code point. They differ in which characters are letters
 * and have cases.
 */
public enum Collation {
  /** The database's, which equals C.UTF-8. It yields to any other in an expression. */
  DEFAULT,

  /** Only ASCII has letters. It is the collation of the type {@code name}. */
  C,

  /** The rules of {@link #DEFAULT}, which a COLLATE clause has chosen over those of {@link #C}. */
  UNICODE;

  /** Returns the collation that a COLLATE clause names, or throws 0A000. */
  public static Collation resolve(String name) {
    return switch (name) {
      case "C", "POSIX", "ucs_basic" -> C;
      case "default", "C.utf8", "C.UTF-8" -> UNICODE;
      default -> throw SqlException.unsupported("collation \"" + name + "\"");
    };
  }

  /** Returns the collation of an operation on values of this and of {@code other}. */
  public Collation combine(Collation other) {
    return compareTo(other) >= 0 ? this : other;
  }

  /**
   * Returns the type of a parameter or variable in a routine that is called with this collation.
   */
  public DataType applyToDeclaration(DataType type) {
    return this != DEFAULT && type.isCollatable() ? type.withCollation(this) : type;
  }

  /** Returns whether the character {@code code} can have a class or a case. */
  public boolean classifies(int code) {
    return code < 0x80 || this != C;
  }

  public int toLowerCase(int code) {
    return classifies(code) ? Character.toLowerCase(code) : code;
  }

  public int toUpperCase(int code) {
    return classifies(code) ? Character.toUpperCase(code) : code;
  }
}
