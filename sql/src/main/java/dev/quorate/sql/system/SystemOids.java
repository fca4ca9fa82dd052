package dev.quorate.sql.system;

/** The OIDs that PostgreSQL gives to the built-in objects that catalog rows refer to. */
final class SystemOids {
  static final int PG_TYPE = 1247;
  static final int PG_CLASS = 1259;
  static final int PG_AUTHID = 1260;
  static final int PG_DATABASE = 1262;
  static final int PG_ATTRDEF = 2604;
  static final int PG_CONSTRAINT = 2606;
  static final int PG_NAMESPACE = 2615;
  static final int PG_REWRITE = 2618;

  static final int HEAP_ACCESS_METHOD = 2;
  static final int BTREE_ACCESS_METHOD = 403;
  static final int DEFAULT_COLLATION = 100;
  static final int C_COLLATION = 950;
  static final int POSIX_COLLATION = 951;
  static final int INTERNAL_LANGUAGE = 12;
  static final int DEFAULT_TABLESPACE = 1663;

  private SystemOids() {}
}
