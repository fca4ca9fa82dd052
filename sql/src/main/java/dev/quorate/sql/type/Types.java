package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The built-in types. */
public final class Types {
  private static final Map<String, DataType> BY_NAME = new HashMap<>();
  private static final Map<Integer, DataType> BY_OID = new TreeMap<>();

  public static final DataType BOOL =
      define(
          16,
          1000,
          "bool",
          "boolean",
          TypeCategory.BOOLEAN,
          1,
          Representation.BOOLEAN,
          new BooleanFormat());
  public static final DataType INT2 = defineInteger(21, 1005, "int2", IntegerFormat.SMALLINT);
  public static final DataType INT4 = defineInteger(23, 1007, "int4", IntegerFormat.INTEGER);
  public static final DataType INT8 = defineInteger(20, 1016, "int8", IntegerFormat.BIGINT);
  public static final DataType FLOAT4 =
      define(
          700,
          1021,
          "float4",
          "real",
          TypeCategory.NUMERIC,
          4,
          Representation.DOUBLE,
          FloatFormat.REAL);
  public static final DataType FLOAT8 =
      define(
          701,
          1022,
          "float8",
          "double precision",
          TypeCategory.NUMERIC,
          8,
          Representation.DOUBLE,
          FloatFormat.DOUBLE_PRECISION);
  public static final DataType NUMERIC =
      define(
          1700,
          1231,
          "numeric",
          "numeric",
          TypeCategory.NUMERIC,
          -1,
          Representation.NUMERIC,
          new NumericFormat());
  public static final DataType TEXT =
      define(
          25,
          1009,
          "text",
          "text",
          TypeCategory.STRING,
          -1,
          Representation.STRING,
          TextFormat.TEXT);
  public static final DataType VARCHAR =
      define(
          1043,
          1015,
          "varchar",
          "character varying",
          TypeCategory.STRING,
          -1,
          Representation.STRING,
          TextFormat.VARCHAR);
  public static final DataType BPCHAR =
      define(
          1042,
          1014,
          "bpchar",
          "character",
          TypeCategory.STRING,
          -1,
          Representation.PADDED_STRING,
          TextFormat.BPCHAR);
  public static final DataType NAME =
      define(
          19,
          1003,
          "name",
          "name",
          TypeCategory.STRING,
          64,
          Representation.STRING,
          TextFormat.NAME);

  /** The name of a cursor. */
  public static final DataType REFCURSOR =
      define(
          1790,
          2201,
          "refcursor",
          "refcursor",
          TypeCategory.USER,
          -1,
          Representation.STRING,
          TextFormat.TEXT);

  /** The catalog type {@code "char"}: one byte, held in its text format. */
  public static final DataType CHAR =
      define(
          18,
          1002,
          "char",
          "\"char\"",
          TypeCategory.INTERNAL,
          1,
          Representation.STRING,
          TextFormat.CHAR);

  public static final DataType BYTEA =
      define(
          17,
          1001,
          "bytea",
          "bytea",
          TypeCategory.USER,
          -1,
          Representation.BYTES,
          new ByteaFormat());
  public static final DataType DATE =
      define(
          1082,
          1182,
          "date",
          "date",
          TypeCategory.DATETIME,
          4,
          Representation.LONG,
          DateTimeFormat.DATE);
  public static final DataType TIME =
      define(
          1083,
          1183,
          "time",
          "time without time zone",
          TypeCategory.DATETIME,
          8,
          Representation.LONG,
          DateTimeFormat.TIME);
  public static final DataType TIMETZ =
      define(
          1266,
          1270,
          "timetz",
          "time with time zone",
          TypeCategory.DATETIME,
          12,
          Representation.LONG,
          new ZonedTimeFormat());
  public static final DataType TIMESTAMP =
      define(
          1114,
          1115,
          "timestamp",
          "timestamp without time zone",
          TypeCategory.DATETIME,
          8,
          Representation.LONG,
          DateTimeFormat.TIMESTAMP);
  public static final DataType TIMESTAMPTZ =
      define(
          1184,
          1185,
          "timestamptz",
          "timestamp with time zone",
          TypeCategory.DATETIME,
          8,
          Representation.LONG,
          DateTimeFormat.TIMESTAMPTZ);
  public static final DataType INTERVAL =
      define(
          1186,
          1187,
          "interval",
          "interval",
          TypeCategory.TIMESPAN,
          16,
          Representation.INTERVAL,
          new IntervalFormat());
  public static final DataType UUID =
      define(
          2950, 2951, "uuid", "uuid", TypeCategory.USER, 16, Representation.UUID, new UuidFormat());
  public static final DataType INET =
      define(
          869,
          1041,
          "inet",
          "inet",
          TypeCategory.NETWORK,
          -1,
          Representation.BYTES,
          NetworkFormat.INET);
  public static final DataType CIDR =
      define(
          650,
          651,
          "cidr",
          "cidr",
          TypeCategory.NETWORK,
          -1,
          Representation.BYTES,
          NetworkFormat.CIDR);
  public static final DataType JSON =
      define(
          114, 199, "json", "json", TypeCategory.USER, -1, Representation.STRING, JsonFormat.JSON);
  public static final DataType JSONB =
      define(
          3802,
          3807,
          "jsonb",
          "jsonb",
          TypeCategory.USER,
          -1,
          Representation.JSONB,
          JsonFormat.JSONB);

  public static final DataType BIT =
      define(
          1560,
          1561,
          "bit",
          "bit",
          TypeCategory.BIT_STRING,
          -1,
          Representation.STRING,
          BitFormat.FIXED);
  public static final DataType VARBIT =
      define(
          1562,
          1563,
          "varbit",
          "bit varying",
          TypeCategory.BIT_STRING,
          -1,
          Representation.STRING,
          BitFormat.VARYING);

  /** The range types, each with its multirange type. */
  public static final List<RangeFamily> RANGE_FAMILIES =
      List.of(
          defineRanges(INT4, "int4", 3904, 3905, 4451, 6150),
          defineRanges(INT8, "int8", 3926, 3927, 4536, 6157),
          defineRanges(NUMERIC, "num", 3906, 3907, 4532, 6151),
          defineRanges(TIMESTAMP, "ts", 3908, 3909, 4533, 6152),
          defineRanges(TIMESTAMPTZ, "tstz", 3910, 3911, 4534, 6153),
          defineRanges(DATE, "date", 3912, 3913, 4535, 6155));

  public static final DataType OID = defineInteger(26, 1028, "oid", IntegerFormat.OID);
  public static final DataType XID =
      define(28, 1011, "xid", "xid", TypeCategory.USER, 4, Representation.LONG, IntegerFormat.XID);
  public static final DataType XID8 =
      define(
          5069, 271, "xid8", "xid8", TypeCategory.USER, 8, Representation.LONG, IntegerFormat.XID8);
  public static final DataType PG_LSN =
      define(
          3220,
          3221,
          "pg_lsn",
          "pg_lsn",
          TypeCategory.USER,
          8,
          Representation.LONG,
          LsnFormat.INSTANCE);
  public static final DataType REGPROC = defineOidAlias(24, 1008, "regproc");
  public static final DataType REGPROCEDURE = defineOidAlias(2202, 2207, "regprocedure");
  public static final DataType REGOPER = defineOidAlias(2203, 2208, "regoper");
  public static final DataType REGOPERATOR = defineOidAlias(2204, 2209, "regoperator");
  public static final DataType REGCLASS = defineOidAlias(2205, 2210, "regclass");
  public static final DataType REGTYPE = defineOidAlias(2206, 2211, "regtype");
  public static final DataType REGNAMESPACE = defineOidAlias(4089, 4090, "regnamespace");
  public static final DataType REGROLE = defineOidAlias(4096, 4097, "regrole");
  public static final DataType INT2VECTOR = defineVector(22, 1006, "int2vector", INT2);
  public static final DataType OIDVECTOR = defineVector(30, 1013, "oidvector", OID);
  public static final DataType PG_NODE_TREE =
      define(
          194,
          0,
          "pg_node_tree",
          "pg_node_tree",
          TypeCategory.INTERNAL,
          -1,
          Representation.STRING,
          TextFormat.TEXT);
  public static final DataType ACLITEM =
      define(
          1033,
          1034,
          "aclitem",
          "aclitem",
          TypeCategory.USER,
          12,
          Representation.STRING,
          TextFormat.TEXT);

  /** The type of a quoted literal, a NULL or a parameter until its context assigns one. */
  public static final DataType UNKNOWN =
      define(
          705,
          0,
          "unknown",
          "unknown",
          TypeCategory.UNKNOWN,
          -2,
          Representation.STRING,
          TextFormat.TEXT);

  public static final DataType RECORD = register(DataType.createRecord(List.of()));

  /** The result type of functions called for their effect. Its value is the empty string. */
  public static final DataType VOID = definePseudo(2278, "void");

  /** The declared result of a trigger function. */
  public static final DataType TRIGGER = definePseudo(2279, "trigger");

  public static final DataType ANY = definePseudo(2276, "any");
  public static final DataType ANYELEMENT = definePseudo(2283, "anyelement");
  public static final DataType ANYARRAY = definePseudo(2277, "anyarray");
  public static final DataType ANYNONARRAY = definePseudo(2776, "anynonarray");
  public static final DataType ANYENUM = definePseudo(3500, "anyenum");
  public static final DataType ANYRANGE = definePseudo(3831, "anyrange");
  public static final DataType ANYMULTIRANGE = definePseudo(4537, "anymultirange");
  public static final DataType ANYCOMPATIBLENONARRAY = definePseudo(5079, "anycompatiblenonarray");
  public static final DataType ANYCOMPATIBLE = definePseudo(5077, "anycompatible");
  public static final DataType ANYCOMPATIBLEARRAY = definePseudo(5078, "anycompatiblearray");

  /** PostgreSQL's built-in types that have no implementation here. */
  private static final Set<String> UNSUPPORTED_NAMES =
      Set.of(
          "money",
          "anycompatiblerange",
          "anycompatiblemultirange",
          "macaddr",
          "macaddr8",
          "xml",
          "tsvector",
          "tsquery",
          "jsonpath",
          "point",
          "line",
          "lseg",
          "box",
          "path",
          "polygon",
          "circle",
          "tid",
          "pg_snapshot",
          "txid_snapshot");

  private Types() {}

  /**
   * Returns the type with pg_type.typname {@code name}, or null.
   *
   * @throws SqlException 0A000 if {@code name} is an unimplemented type of PostgreSQL
   */
  public static @Nullable DataType findByName(String name) {
    if (UNSUPPORTED_NAMES.contains(name)) {
      throw SqlException.unsupported("type " + name);
    }
    return BY_NAME.get(name);
  }

  public static @Nullable DataType findByOid(int oid) {
    return BY_OID.get(oid);
  }

  public static boolean hasBuiltInName(String name) {
    return BY_NAME.containsKey(name);
  }

  public static boolean isBuiltIn(DataType type) {
    return BY_OID.containsKey(type.getDeclaredOid());
  }

  /** Returns every built-in type, array types included, in OID order. */
  public static List<DataType> listTypes() {
    return List.copyOf(BY_OID.values());
  }

  /** Returns whether {@code type} is regclass or another OID that prints as a name. */
  public static boolean isOidAlias(DataType type) {
    return type.getCategory() == TypeCategory.NUMERIC && type.getName().startsWith("reg");
  }

  private static DataType defineInteger(int oid, int arrayOid, String name, IntegerFormat format) {
    return define(
        oid,
        arrayOid,
        name,
        format.getTypeName(),
        TypeCategory.NUMERIC,
        format.getByteCount(),
        Representation.LONG,
        format);
  }

  private static DataType defineOidAlias(int oid, int arrayOid, String name) {
    return define(
        oid,
        arrayOid,
        name,
        name,
        TypeCategory.NUMERIC,
        4,
        Representation.LONG,
        new OidAliasFormat(oid));
  }

  private static RangeFamily defineRanges(
      DataType subtype,
      String prefix,
      int oid,
      int arrayOid,
      int multirangeOid,
      int multirangeArrayOid) {
    RangeFamily family =
        new RangeFamily(
            subtype,
            subtype.isInteger() || subtype.is(DATE),
            new RangeFamily.Identity(oid, arrayOid, prefix + "range"),
            new RangeFamily.Identity(multirangeOid, multirangeArrayOid, prefix + "multirange"));
    register(family.range());
    register(family.multirange());
    return family;
  }

  private static DataType definePseudo(int oid, String name) {
    return define(
        oid, 0, name, name, TypeCategory.PSEUDO, 4, Representation.STRING, TextFormat.TEXT);
  }

  private static DataType defineVector(int oid, int arrayOid, String name, DataType elementType) {
    return register(
        new DataType(
            new DataType.Definition(
                oid,
                arrayOid,
                name,
                name,
                TypeCategory.ARRAY,
                -1,
                Representation.ARRAY,
                new VectorFormat(elementType)),
            DataType.NO_TYPMOD,
            elementType));
  }

  private static DataType define(
      int oid,
      int arrayOid,
      String name,
      String displayName,
      TypeCategory category,
      int length,
      Representation representation,
      TypeFormat format) {
    return register(
        new DataType(
            new DataType.Definition(
                oid, arrayOid, name, displayName, category, length, representation, format),
            DataType.NO_TYPMOD,
            null));
  }

  private static DataType register(DataType type) {
    BY_NAME.put(type.getName(), type);
    BY_OID.put(type.getOid(), type);
    if (type.getArrayOid() != 0) {
      register(type.getArrayType());
    }
    return type;
  }
}
