package dev.quorate.sql.upgrade;

import dev.quorate.sql.function.Signature;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RangeFamily;
import dev.quorate.sql.type.RangeValue;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The inputs of {@link ImmutableResultsTest}. A change here changes the pinned checksums. */
final class SampleArguments {
  private static final String INTEGERS = "0;1;2;3;-1;-7;12;31;65;228;2024";
  private static final String DECIMALS =
      "0;1;-1;0.5;1.5;2.5;-2.5;0.1;10;1234.5678;1e-7;1e20;nan;inf";
  private static final String TEXTS =
      ";a;b;i;abcabc;A;g;gi; a b ;Müller GmbH;ÄÖÜß;İı;ǅ;Σας;😀;1;0;-12.50;1,234.50;1e3;t;,;';\";\\;%;a%;_b%;"
          + "[\\W];\\w+;\\s;\\y;\\d;(a)(b);^a|c$;[[:alpha:]]+;[a-z];\\1;%s;%I;999;9G999D99;FM990.00;"
          + "year;month;week;day;hour;second;epoch;dow;UTC;Asia/Tokyo;America/New_York;+03;hex;base64;escape;"
          + "UTF8;NFC;6162;{1,2};{a,b};[1];{\"a\": 1};10.1.2.3/8;10.0.0.0/8;2024-02-29;YYYY-MM-DD;"
          + "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
  private static final String DOCUMENTS =
      "null;1;1.50;true;\"é\";[];[1, \"a\", null, [2]];{};{\"b\": null, \"a\": {\"b\": [1, 2]}};[{\"a\": 1}]";
  private static final String INSTANTS =
      "2024-02-29 23:59:59.5;1999-12-31 00:00;2021-03-14 02:30;0001-01-01 12:00 BC;infinity";

  private static final Map<DataType, String> TEXTS_BY_TYPE =
      Map.ofEntries(
          Map.entry(Types.BOOL, "f;t"),
          Map.entry(Types.INT2, INTEGERS),
          Map.entry(Types.INT4, INTEGERS),
          Map.entry(Types.INT8, INTEGERS + ";9223372036854775807"),
          Map.entry(Types.OID, "0;23;16384"),
          Map.entry(Types.findByName("xid"), "0;23"),
          Map.entry(Types.XID8, "0;23"),
          Map.entry(Types.PG_LSN, "0/0;16/B374D848"),
          Map.entry(Types.CHAR, "a;B"),
          Map.entry(Types.FLOAT4, DECIMALS),
          Map.entry(Types.FLOAT8, DECIMALS + ";0.30000000000000004;-0"),
          Map.entry(Types.NUMERIC, DECIMALS + ";1.10"),
          Map.entry(Types.TEXT, TEXTS),
          Map.entry(Types.VARCHAR, TEXTS),
          Map.entry(Types.BPCHAR, TEXTS),
          Map.entry(Types.NAME, TEXTS),
          Map.entry(Types.BYTEA, ";abc;b;\\x00ff;\\xc3a9"),
          Map.entry(Types.DATE, INSTANTS),
          Map.entry(Types.TIMESTAMP, INSTANTS),
          Map.entry(Types.TIMESTAMPTZ, INSTANTS),
          Map.entry(Types.TIME, "00:00;12:34:56.789;24:00"),
          Map.entry(Types.TIMETZ, "00:00+00;12:34:56.789-05:30"),
          Map.entry(Types.INTERVAL, "0;15 min;-1 day;36 hours;1 year 2 mons 40 days 01:02:03.5"),
          Map.entry(
              Types.UUID,
              "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11;00000000-0000-0000-0000-000000000000"),
          Map.entry(Types.JSON, DOCUMENTS),
          Map.entry(Types.JSONB, DOCUMENTS),
          Map.entry(Types.BIT, ";0;1;101;011;110010001"),
          Map.entry(Types.VARBIT, ";0;1;101"),
          Map.entry(Types.INET, "10.1.2.3;10.1.2.3/8;::1;2001:db8::1/32"),
          Map.entry(Types.CIDR, "10.0.0.0/8;10.1.0.0/16;2001:db8::/32"),
          Map.entry(Types.INT4.getArrayType(), "{};{1};{2,1};{1,NULL,3};{{1,2},{3,4}};[0:1]={5,6}"),
          Map.entry(Types.TEXT.getArrayType(), "{};{a};{a,b};{0};{é,NULL};{{a,1},{b,2}}"));

  private final TypeContext context;
  private final Map<DataType, List<Object>> valuesByType = new HashMap<>();

  SampleArguments(TypeContext context) {
    this.context = context;
  }

  static Set<DataType> listTypes() {
    return TEXTS_BY_TYPE.keySet();
  }

  static List<DataType> listCastTargets() {
    List<DataType> targets = new ArrayList<>(listTypes());
    // No sample text is a pg_lsn, and a new one would change the checksums of all text functions.
    targets.remove(Types.PG_LSN);
    targets.add(Types.NUMERIC.withModifiers(List.of(6, 2)));
    for (DataType type : List.of(Types.VARCHAR, Types.BPCHAR, Types.TIMESTAMP, Types.TIME)) {
      targets.add(type.withModifiers(List.of(2)));
    }
    return targets;
  }

  /** Returns NULL and the samples of {@code type}; a type without samples has NULL alone. */
  List<Object> listValues(DataType type) {
    return valuesByType.computeIfAbsent(
        type,
        _ -> {
          List<Object> values = new ArrayList<>();
          values.add(null);
          if (TEXTS_BY_TYPE.containsKey(type)) {
            for (String text : TEXTS_BY_TYPE.get(type).split(";", -1)) {
              values.add(type.parseText(text, context));
            }
          }
          if (type.isRange() || type.isMultirange()) {
            addRanges(type, values);
          }
          if (type.is(Types.RECORD)) {
            DataType row =
                DataType.createRecord(
                    List.of(
                        new DataType.Field("id", Types.INT4),
                        new DataType.Field("name", Types.TEXT)));
            values.add(new RecordValue(row, new Object[] {1L, "a"}));
            values.add(new RecordValue(row, new Object[] {1L, null}));
            values.add(new RecordValue(row, new Object[] {2L, "é"}));
          }
          return values;
        });
  }

  private void addRanges(DataType type, List<Object> values) {
    DataType subtype = type.getSubtype();
    List<Object> bounds =
        listValues(subtype).subList(1, 4).stream().sorted(subtype::compare).toList();
    RangeValue middle =
        RangeValue.create(type.getRangeFamily(), bounds.get(1), true, bounds.get(2), false);
    RangeValue all = RangeValue.create(type.getRangeFamily(), null, false, null, false);
    values.addAll(
        List.of(
            RangeValue.EMPTY,
            middle,
            RangeValue.create(type.getRangeFamily(), bounds.get(0), false, bounds.get(1), true),
            type.isRange() ? all : all.subtract(middle, subtype)));
  }

  /** Returns the samples of each argument of a function. */
  List<List<Object>> listArguments(Signature signature, List<DataType> types) {
    boolean takesFlags = signature.resultType().isRange();
    return types.stream()
        .map(type ->
            takesFlags && type.is(Types.TEXT)
                ? Arrays.<Object>asList(null, "[]", "[)", "(]", "()", "x")
                : listValues(type))
        .toList();
  }

  /** Returns the parameter types, with integer and with text in place of polymorphic ones. */
  static List<List<DataType>> listConcreteTypes(Signature signature) {
    List<DataType> declared = new ArrayList<>(signature.getParameterTypes());
    if (signature.isVariadic()) {
      declared.add(declared.getLast());
    }
    boolean hasRange = declared.contains(Types.ANYRANGE) || declared.contains(Types.ANYMULTIRANGE);
    return Stream.of(Types.INT4, hasRange ? Types.NUMERIC : Types.TEXT)
        .map(element -> declared.stream().map(type -> substitute(type, element)).toList())
        .distinct()
        .toList();
  }

  static DataType resolveResultType(Signature signature, List<DataType> types) {
    for (int index = 0; index < signature.parameters().size(); index++) {
      DataType type = types.get(index);
      if (!type.equals(signature.getParameterTypes().get(index))) {
        return substitute(
            signature.resultType(),
            type.listComponents().isEmpty() ? type : type.listComponents().getFirst());
      }
    }
    return signature.resultType();
  }

  private static DataType substitute(DataType type, DataType element) {
    if (type.is(Types.ANYARRAY) || type.is(Types.ANYCOMPATIBLEARRAY)) {
      return element.getArrayType();
    }
    if (type.is(Types.ANYRANGE) || type.is(Types.ANYMULTIRANGE)) {
      RangeFamily family =
          Types.RANGE_FAMILIES.stream()
              .filter(candidate -> candidate.subtype().is(element))
              .findFirst()
              .orElseThrow();
      return type.is(Types.ANYRANGE) ? family.range() : family.multirange();
    }
    return type.getName().startsWith("any") ? element : type;
  }
}
