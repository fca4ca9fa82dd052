package dev.quorate.sql.function;

import static dev.quorate.sql.function.CastContext.ASSIGNMENT;
import static dev.quorate.sql.function.CastContext.EXPLICIT;
import static dev.quorate.sql.function.CastContext.IMPLICIT;
import static java.util.Objects.requireNonNull;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Interval;
import dev.quorate.sql.type.JsonText;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.NetworkAddress;
import dev.quorate.sql.type.Numerics;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.TimeZones;
import dev.quorate.sql.type.Types;
import dev.quorate.sql.type.ZonedTimes;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The casts between scalar types that do not go through text: the content of pg_cast. */
final class CastTable {
  /** A cast and the most restrictive context that allows it. */
  record Entry(CastContext context, Cast cast) {}

  private static final long OID_MASK = 0xffff_ffffL;
  private static final Map<Long, Entry> ENTRIES = new HashMap<>();

  static {
    addIntegerCasts();
    addFractionalCasts();
    addOidCasts();
    addStringCasts();
    addDateTimeCasts();
    addJsonCasts();
    addNetworkCasts();
    addBitCasts();
  }

  private CastTable() {}

  static @Nullable Entry findEntry(DataType source, DataType target) {
    return ENTRIES.get(createKey(source, target));
  }

  private static void addIntegerCasts() {
    for (IntegerWidth width : IntegerWidth.values()) {
      DataType type = getType(width);
      for (IntegerWidth other : IntegerWidth.values()) {
        if (other.compareTo(width) < 0) {
          addIdentity(getType(other), type, IMPLICIT);
          add(
              type,
              getType(other),
              ASSIGNMENT,
              (_, value) -> {
                other.checkRange((Long) value);
                return value;
              });
        }
      }
      add(type, Types.NUMERIC, IMPLICIT, (_, value) -> BigDecimal.valueOf((Long) value));
      add(type, Types.FLOAT4, IMPLICIT, (_, value) -> (double) ((Long) value).floatValue());
      add(type, Types.FLOAT8, IMPLICIT, (_, value) -> ((Long) value).doubleValue());
      add(Types.NUMERIC, type, ASSIGNMENT, (_, value) -> width.fromNumeric(value));
      add(Types.FLOAT4, type, ASSIGNMENT, (_, value) -> width.fromDouble((Double) value));
      add(Types.FLOAT8, type, ASSIGNMENT, (_, value) -> width.fromDouble((Double) value));
    }
    add(Types.INT4, Types.BOOL, EXPLICIT, (_, value) -> (Long) value != 0);
    add(Types.BOOL, Types.INT4, EXPLICIT, (_, value) -> (Boolean) value ? 1L : 0L);
  }

  private static void addFractionalCasts() {
    addIdentity(Types.FLOAT4, Types.FLOAT8, IMPLICIT);
    add(Types.FLOAT8, Types.FLOAT4, ASSIGNMENT, (_, value) -> Floats.narrow((Double) value));
    add(
        Types.FLOAT4,
        Types.NUMERIC,
        ASSIGNMENT,
        (_, value) -> Numerics.fromDouble((Double) value, 6));
    add(
        Types.FLOAT8,
        Types.NUMERIC,
        ASSIGNMENT,
        (_, value) -> Numerics.fromDouble((Double) value, 15));
    add(
        Types.NUMERIC,
        Types.FLOAT4,
        IMPLICIT,
        (context, value) -> Types.FLOAT4.parseText(Numerics.format(value), context));
    add(
        Types.NUMERIC,
        Types.FLOAT8,
        IMPLICIT,
        (context, value) -> {
          double converted = Numerics.toDouble(value);
          // The parser reports overflow and underflow.
          return converted != 0 && Double.isFinite(converted)
              ? converted
              : Types.FLOAT8.parseText(Numerics.format(value), context);
        });
  }

  private static void addOidCasts() {
    for (DataType type : Types.listTypes()) {
      if (!type.is(Types.OID) && !Types.isOidAlias(type)) {
        continue;
      }
      add(Types.INT2, type, IMPLICIT, (_, value) -> (Long) value & OID_MASK);
      add(Types.INT4, type, IMPLICIT, (_, value) -> (Long) value & OID_MASK);
      add(
          Types.INT8,
          type,
          IMPLICIT,
          (_, value) -> {
            if ((Long) value >>> Integer.SIZE != 0) {
              throw FunctionErrors.createOutOfRange("OID out of range");
            }
            return value;
          });
      add(type, Types.INT4, ASSIGNMENT, (_, value) -> (long) ((Long) value).intValue());
      addIdentity(type, Types.INT8, ASSIGNMENT);
      addIdentity(type, Types.OID, IMPLICIT);
      addIdentity(Types.OID, type, IMPLICIT);
    }
    addIdentity(Types.REGPROC, Types.REGPROCEDURE, IMPLICIT);
    addIdentity(Types.REGPROCEDURE, Types.REGPROC, IMPLICIT);
    addIdentity(Types.REGOPER, Types.REGOPERATOR, IMPLICIT);
    addIdentity(Types.REGOPERATOR, Types.REGOPER, IMPLICIT);
    add(Types.XID8, Types.XID, EXPLICIT, (_, value) -> (Long) value & OID_MASK);
  }

  private static void addStringCasts() {
    addIdentity(Types.TEXT, Types.VARCHAR, IMPLICIT);
    addIdentity(Types.VARCHAR, Types.TEXT, IMPLICIT);
    addIdentity(Types.NAME, Types.TEXT, IMPLICIT);
    addIdentity(Types.CHAR, Types.TEXT, IMPLICIT);
    addIdentity(Types.PG_NODE_TREE, Types.TEXT, IMPLICIT);
    for (DataType type : List.of(Types.TEXT, Types.VARCHAR)) {
      // Not an identity: the value is the same, but trailing spaces stop affecting its order.
      add(type, Types.BPCHAR, IMPLICIT, (_, value) -> value);
      add(Types.BPCHAR, type, IMPLICIT, (_, value) -> Texts.stripPadding((String) value));
      add(
          type,
          Types.NAME,
          IMPLICIT,
          (context, value) -> Types.NAME.parseText((String) value, context));
      addStable(
          type,
          Types.REGCLASS,
          IMPLICIT,
          (context, value) -> Types.REGCLASS.parseText((String) value, context));
    }
    add(
        Types.BPCHAR,
        Types.NAME,
        IMPLICIT,
        (context, value) -> Types.NAME.parseText(Texts.stripPadding((String) value), context));
    for (DataType type : List.of(Types.TEXT, Types.VARCHAR, Types.BPCHAR)) {
      add(Types.BOOL, type, ASSIGNMENT, (_, value) -> value.toString());
      add(
          type,
          Types.CHAR,
          ASSIGNMENT,
          (context, value) -> Types.CHAR.parseText((String) value, context));
    }
    add(Types.CHAR, Types.INT4, EXPLICIT, (_, value) -> (long) Types.CHAR.formatBinary(value)[0]);
  }

  private static void addBitCasts() {
    addIdentity(Types.BIT, Types.VARBIT, IMPLICIT);
    addIdentity(Types.VARBIT, Types.BIT, IMPLICIT);
    for (DataType type : List.of(Types.INT4, Types.INT8)) {
      add(Types.BIT, type, EXPLICIT, (_, value) -> BitFunctions.toInteger((String) value, type));
    }
  }

  private static void addNetworkCasts() {
    addIdentity(Types.CIDR, Types.INET, IMPLICIT);
    add(
        Types.INET,
        Types.CIDR,
        ASSIGNMENT,
        (_, value) -> NetworkAddress.decode((byte[]) value).getNetwork().encode());
    for (DataType type : List.of(Types.TEXT, Types.VARCHAR, Types.BPCHAR)) {
      add(
          Types.INET,
          type,
          ASSIGNMENT,
          (_, value) -> NetworkAddress.decode((byte[]) value).format());
    }
  }

  private static void addDateTimeCasts() {
    add(
        Types.DATE,
        Types.TIMESTAMP,
        IMPLICIT,
        (_, value) -> DateTimes.createTimestamp((Long) value, 0));
    addStable(
        Types.DATE,
        Types.TIMESTAMPTZ,
        IMPLICIT,
        (context, value) ->
            TimeZones.fromLocal(DateTimes.createTimestamp((Long) value, 0), context.getTimeZone()));
    addStable(
        Types.TIMESTAMP,
        Types.TIMESTAMPTZ,
        IMPLICIT,
        (context, value) -> TimeZones.fromLocal((Long) value, context.getTimeZone()));
    addStable(
        Types.TIMESTAMPTZ,
        Types.TIMESTAMP,
        ASSIGNMENT,
        (context, value) -> TimeZones.toLocal((Long) value, context.getTimeZone()));
    add(Types.TIMESTAMP, Types.DATE, ASSIGNMENT, (_, value) -> toDate((Long) value));
    addStable(
        Types.TIMESTAMPTZ,
        Types.DATE,
        ASSIGNMENT,
        (context, value) -> toDate(TimeZones.toLocal((Long) value, context.getTimeZone())));
    add(Types.TIMESTAMP, Types.TIME, ASSIGNMENT, (_, value) -> toTime((Long) value));
    addStable(
        Types.TIMESTAMPTZ,
        Types.TIME,
        ASSIGNMENT,
        (context, value) -> toTime(TimeZones.toLocal((Long) value, context.getTimeZone())));
    addStable(
        Types.TIME,
        Types.TIMETZ,
        IMPLICIT,
        (context, value) -> ZonedTimes.fromLocalTime((Long) value, context));
    add(Types.TIMETZ, Types.TIME, ASSIGNMENT, (_, value) -> ZonedTimes.getLocalTime((Long) value));
    addStable(
        Types.TIMESTAMPTZ,
        Types.TIMETZ,
        ASSIGNMENT,
        (context, value) ->
            DateTimes.isFinite((Long) value)
                ? ZonedTimes.fromTimestamp((Long) value, context.getTimeZone())
                : null);
    add(Types.TIME, Types.INTERVAL, IMPLICIT, (_, value) -> new Interval(0, 0, (Long) value));
    add(
        Types.INTERVAL,
        Types.TIME,
        ASSIGNMENT,
        (_, value) -> ((Interval) value).getRemainingMicroseconds());
  }

  private static void addJsonCasts() {
    add(Types.JSON, Types.JSONB, ASSIGNMENT, (_, value) -> JsonText.parse((String) value));
    add(Types.JSONB, Types.JSON, ASSIGNMENT, (_, value) -> JsonText.format((Jsonb) value));
    add(
        Types.JSONB,
        Types.BOOL,
        EXPLICIT,
        (_, value) ->
            ((Jsonb.BooleanNode) requireKind(value, Jsonb.Kind.BOOLEAN, Types.BOOL)).value());
    for (DataType type :
        List.of(Types.NUMERIC, Types.INT2, Types.INT4, Types.INT8, Types.FLOAT4, Types.FLOAT8)) {
      Entry fromNumeric = findEntry(Types.NUMERIC, type);
      Cast cast = fromNumeric == null ? Cast.IDENTITY : fromNumeric.cast();
      add(
          Types.JSONB,
          type,
          EXPLICIT,
          (context, value) ->
              cast.function()
                  .call(
                      context,
                      ((Jsonb.NumberNode) requireKind(value, Jsonb.Kind.NUMBER, type)).value()));
    }
  }

  private static Object requireKind(Object value, Jsonb.Kind kind, DataType target) {
    Jsonb.Kind actual = ((Jsonb) value).getKind();
    if (actual != kind) {
      throw FunctionErrors.createInvalidParameter(
          "cannot cast jsonb " + actual.name().toLowerCase(Locale.ROOT) + " to type " + target);
    }
    return value;
  }

  private static long toDate(long timestamp) {
    return DateTimes.isFinite(timestamp) ? DateTimes.getDate(timestamp) : timestamp;
  }

  private static @Nullable Long toTime(long timestamp) {
    return DateTimes.isFinite(timestamp) ? DateTimes.getTime(timestamp) : null;
  }

  private static DataType getType(IntegerWidth width) {
    return requireNonNull(Types.findByName(width.typeName));
  }

  private static void add(
      DataType source, DataType target, CastContext context, Implementation.Unary function) {
    ENTRIES.put(
        createKey(source, target),
        new Entry(context, new Cast(function, Volatility.IMMUTABLE, false)));
  }

  private static void addStable(
      DataType source, DataType target, CastContext context, Implementation.Unary function) {
    ENTRIES.put(
        createKey(source, target),
        new Entry(context, new Cast(function, Volatility.STABLE, false)));
  }

  private static void addIdentity(DataType source, DataType target, CastContext context) {
    ENTRIES.put(createKey(source, target), new Entry(context, Cast.IDENTITY));
  }

  private static long createKey(DataType source, DataType target) {
    return (long) source.getOid() << Integer.SIZE | Integer.toUnsignedLong(target.getOid());
  }
}
