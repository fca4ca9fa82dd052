package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionDefinition;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.parser.Keywords;
import dev.quorate.sql.system.CatalogFunctions.Call;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Encoding;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.SequenceState;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Visibility tests and the other small functions that clients' catalog queries call. */
final class InformationFunctions {
  /** PostgreSQL's encodings, indexed by their numbers. */
  private static final List<String> ENCODING_NAMES =
      List.of(
          """
          SQL_ASCII EUC_JP EUC_CN EUC_KR EUC_TW EUC_JIS_2004 UTF8 MULE_INTERNAL LATIN1 LATIN2 LATIN3
          LATIN4 LATIN5 LATIN6 LATIN7 LATIN8 LATIN9 LATIN10 WIN1256 WIN1258 WIN866 WIN874 KOI8R
          WIN1251 WIN1252 ISO_8859_5 ISO_8859_6 ISO_8859_7 ISO_8859_8 WIN1250 WIN1253 WIN1254 WIN1255
          WIN1257 KOI8U SJIS BIG5 GBK UHC GB18030 JOHAB SHIFT_JIS_2004
          """
              .split("\\s+"));

  private InformationFunctions() {}

  static void defineFunctions(CatalogFunctions functions) {
    functions.define(
        "pg_table_is_visible(oid) bool",
        call ->
            call.findObject(CatalogObject.class) instanceof Relation relation
                ? call.context().createResolver().isVisible(relation)
                : null);
    functions.define(
        "pg_type_is_visible(oid) bool",
        call -> {
          DataType type = call.getCatalog().findType(call.getInt(0));
          return type == null ? null : SystemObjectNames.isVisible(call.context(), type);
        });
    for (String kind :
        List.of(
            "collation",
            "conversion",
            "operator",
            "opclass",
            "opfamily",
            "statistics_obj",
            "ts_config",
            "ts_dict",
            "ts_parser",
            "ts_template")) {
      // Every such object is in pg_catalog, which is always searched.
      functions.define("pg_" + kind + "_is_visible(oid) bool", _ -> true);
    }
    functions.define(
        "pg_encoding_to_char(int4) name",
        call ->
            call.getInt(0) >= 0 && call.getInt(0) < ENCODING_NAMES.size()
                ? ENCODING_NAMES.get(call.getInt(0))
                : "");
    functions.define("pg_char_to_encoding(name) int4", call -> findEncoding(call.getText(0)));
    functions.define("getdatabaseencoding() name", _ -> "UTF8");
    functions.define("pg_tablespace_location(oid) text", _ -> "");
    functions.define(
        "pg_my_temp_schema() oid",
        call ->
            call.getCatalog().findSchema("pg_temp") == null ? 0L : Catalog.TEMPORARY_SCHEMA_OID);
    functions.define("pg_is_other_temp_schema(oid) bool", _ -> false);
    functions.defineVolatile(
        "pg_sequence_last_value(regclass) int8",
        InformationFunctions::findLastValue,
        Effect.READS_SEQUENCE);
    defineTables(functions);
  }

  /** Returns the number of the encoding {@code name}, in any case and punctuation, or -1. */
  private static long findEncoding(String name) {
    String key = Encoding.normalizeName(name);
    return ENCODING_NAMES.stream()
        .map(candidate -> candidate.replace("_", ""))
        .toList()
        .indexOf(key.equals("UNICODE") ? "UTF8" : key);
  }

  private static void defineTables(CatalogFunctions functions) {
    functions.defineTable(
        "pg_available_extensions() (name name, default_version text, comment text)",
        _ -> List.of());

    functions.defineTable(
        "pg_get_keywords() (word text, catcode char, barelabel bool)", _ -> listKeywords());
    functions.defineTable(
        "pg_options_to_table(text[]) (option_name text, option_value text)",
        InformationFunctions::splitOptions);
    functions
        .getBuilder()
        .define("_pg_expandarray(anyarray) (x anyelement, n int4)")
        .asPolymorphic(
            FunctionDefinition.Kind.SET_RETURNING,
            types -> createArrayExpander(types.getFirst().getElementType()));
  }

  private static @Nullable Long findLastValue(Call call) {
    Sequence sequence = call.findObject(Sequence.class);
    if (sequence == null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "relation with OID " + call.getInt(0) + " is not a sequence");
    }
    if (!call.getCatalog()
        .hasPrivilege(call.context().getCurrentRole(), sequence.acl(), Privilege.USAGE)) {
      call.context().createResolver().requirePrivilege(sequence, Privilege.SELECT);
    }
    SequenceState state = call.context().readSequenceState(sequence.storageId());
    return state != null && state.called() ? state.value() : null;
  }

  private static List<Object[]> listKeywords() {
    return Keywords.listKeywords().stream()
        .map(word -> {
          String category = Keywords.getCategory(word).name().substring(0, 1);
          return new Object[] {word, category, Keywords.isBareLabel(word)};
        })
        .toList();
  }

  private static List<Object[]> splitOptions(Call call) {
    return Arrays.stream(((ArrayValue) call.arguments()[0]).elements())
        .filter(Objects::nonNull)
        .map(option -> Arrays.copyOf(((String) option).split("=", 2), 2, Object[].class))
        .toList();
  }

  private static Implementation.SetReturning createArrayExpander(DataType elementType) {
    DataType rowType =
        DataType.createRecord(
            List.of(new DataType.Field("x", elementType), new DataType.Field("n", Types.INT4)));
    return (_, arguments) -> {
      Object[] elements = ((ArrayValue) arguments[0]).elements();
      return IntStream.range(0, elements.length)
          .mapToObj(index -> new RecordValue(rowType, new Object[] {elements[index], index + 1L}))
          .iterator();
    };
  }
}
