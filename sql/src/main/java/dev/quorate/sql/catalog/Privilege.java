package dev.quorate.sql.catalog;

/**
 * The privileges on relations, routines, schemas and databases, in the order in which an {@code
 * aclitem} lists them.
 */
public enum Privilege {
  INSERT('a'),
  SELECT('r'),
  UPDATE('w'),
  DELETE('d'),
  TRUNCATE('D'),
  REFERENCES('x'),
  TRIGGER('t'),
  EXECUTE('X'),
  USAGE('U'),
  CREATE('C'),
  TEMPORARY('T'),
  CONNECT('c');

  private final char code;

  Privilege(char code) {
    this.code = code;
  }

  public char getCode() {
    return code;
  }
}
