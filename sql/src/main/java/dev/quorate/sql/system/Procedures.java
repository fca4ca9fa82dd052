package dev.quorate.sql.system;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionDefinition;
import dev.quorate.sql.function.FunctionOids;
import dev.quorate.sql.function.Signature;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions of the registry as {@code pg_proc} rows and {@code regproc} names. */
final class Procedures {
  private static final int MAX_ARGUMENT_COUNT = 100;

  /** Drivers recognize an array type by these two input functions, which SQL cannot call. */
  static final int ARRAY_IN = 750;

  static final int ARRAY_RECV = 2400;

  private static final Map<Integer, String> INPUT_FUNCTIONS =
      new TreeMap<>(Map.of(ARRAY_IN, "array_in", ARRAY_RECV, "array_recv"));

  private Procedures() {}

  static void writeProcedures(ExecutionContext context, CatalogRowBuilder rows) {
    INPUT_FUNCTIONS.forEach((oid, name) ->
        rows.addRow()
            .set("oid", oid.longValue())
            .set("proname", name)
            .set("prosrc", name)
            .set("prokind", "f")
            .set("provolatile", "s")
            .set("prorettype", Types.ANYARRAY.getOid()));
    for (FunctionDefinition definition : context.getEnvironment().functions().listDefinitions()) {
      Signature signature = definition.signature();
      if (!signature.isOperator()) {
        rows.addRow()
            .set("oid", FunctionOids.getOid(signature))
            .set("proname", signature.name())
            .set("prosrc", signature.name())
            .set("proisstrict", definition.isStrict())
            .set("proretset", definition.kind() == FunctionDefinition.Kind.SET_RETURNING)
            .setCode("provolatile", definition.volatility().getCode())
            .set("pronargs", signature.parameters().size())
            .set("prorettype", signature.resultType().getOid())
            .setIntegers(
                "proargtypes", signature.getParameterTypes().stream().mapToInt(DataType::getOid), 0)
            .set(
                "prokind",
                switch (definition.kind()) {
                  case AGGREGATE -> "a";
                  case WINDOW -> "w";
                  case SCALAR, SET_RETURNING -> "f";
                });
      }
    }
  }

  static @Nullable Signature findSignature(ExecutionContext context, int oid) {
    return context.getEnvironment().functions().findSignature(oid);
  }

  static @Nullable String findName(ExecutionContext context, int oid) {
    Signature signature = findSignature(context, oid);
    return signature != null ? signature.name() : INPUT_FUNCTIONS.get(oid);
  }

  /** Returns the {@code regprocedure} text of {@code oid}, or null if it is no function's. */
  static @Nullable String findNameWithArguments(ExecutionContext context, int oid) {
    Signature signature = findSignature(context, oid);
    return signature == null
        ? INPUT_FUNCTIONS.get(oid)
        : signature.getParameterTypes().stream()
            .map(DataType::getDisplayName)
            .collect(Collectors.joining(",", Identifiers.quote(signature.name()) + "(", ")"));
  }

  /** Returns the OID of the only function called {@code text}. */
  static int resolveName(ExecutionContext context, String text) {
    return requireOne(findOids(context, text), text);
  }

  /** Returns the OID of the function that {@code text} names in the form {@code name(types)}. */
  static int resolveSignature(ExecutionContext context, String text) {
    int opening = text.indexOf('(');
    int closing = text.lastIndexOf(')');
    if (opening < 0 || closing < opening) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "expected a parenthesized list of types in \"" + text + "\"");
    }
    List<String> typeNames =
        Texts.splitList(text.substring(opening + 1, closing), ",", MAX_ARGUMENT_COUNT).stream()
            .filter(name -> !name.isBlank())
            .toList();
    IntStream matches =
        findOids(context, text.substring(0, opening))
            .filter(oid -> {
              Signature signature = findSignature(context, oid);
              return signature == null
                  || signature.getParameterTypes().stream()
                      .map(type -> (long) type.getOid())
                      .toList()
                      .equals(
                          typeNames.stream()
                              .map(name -> context.resolveObjectName(Types.REGTYPE, name))
                              .toList());
            });
    return requireOne(matches, text);
  }

  private static IntStream findOids(ExecutionContext context, String text) {
    QualifiedName name = Identifiers.parseQualifiedName(text);
    if (name.schema() != null && !name.schema().equals("pg_catalog")) {
      return IntStream.empty();
    }
    IntStream registered =
        context.getEnvironment().functions().findOverloads(name.name()).stream()
            .mapToInt(definition -> FunctionOids.getOid(definition.signature()));
    return IntStream.concat(
            INPUT_FUNCTIONS.keySet().stream().mapToInt(Integer::intValue), registered)
        .filter(oid -> name.name().equals(findName(context, oid)));
  }

  private static int requireOne(IntStream candidates, String text) {
    int[] oids = candidates.toArray();
    if (oids.length == 0) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "function \"" + text + "\" does not exist");
    }
    if (oids.length > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION, "more than one function named \"" + text + "\"");
    }
    return oids[0];
  }
}
