package dev.quorate.sql.type;

/** The groups within which overload resolution converts implicitly: pg_type.typcategory. */
public enum TypeCategory {
  ARRAY('A'),
  BOOLEAN('B'),
  BIT_STRING('V'),
  COMPOSITE('C'),
  DATETIME('D'),
  ENUM('E'),
  NETWORK('I'),
  NUMERIC('N'),
  PSEUDO('P'),
  RANGE('R'),
  STRING('S'),
  TIMESPAN('T'),
  USER('U'),
  UNKNOWN('X'),
  INTERNAL('Z');

  private final char code;

  TypeCategory(char code) {
    this.code = code;
  }

  public char getCode() {
    return code;
  }
}
