package dev.quorate.sql.system;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.ddl.RoutineLookup;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionDefinition;
import dev.quorate.sql.function.FunctionOids;
import dev.quorate.sql.function.Signature;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Built-in and user-defined functions as {@code pg_proc} rows and {@code regproc} names. */
final class Procedures {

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
    RoutineRows.writeRoutines(context, rows);
  }

  static @Nullable Signature findSignature(ExecutionContext context, int oid) {
    return context.getEnvironment().functions().findSignature(oid);
  }

  /** Returns the {@code regproc} text of {@code oid}, or null if it is no function's. */
  static @Nullable String findName(ExecutionContext context, int oid) {
    RoutineDefinition routine = context.getCatalog().find(RoutineDefinition.class, oid);
    if (routine != null) {
      // The bare name must resolve to this routine alone.
      QualifiedName name = QualifiedName.of(routine.name());
      return Identifiers.quote(
          findOids(context, new RoutineStatement.Signature(name, null)).equals(List.of(oid))
              ? name
              : QualifiedName.of(
                  context.getCatalog().get(Schema.class, routine.schemaOid()).name(),
                  routine.name()));
    }
    Signature signature = findSignature(context, oid);
    return signature != null ? signature.name() : INPUT_FUNCTIONS.get(oid);
  }

  /** Returns the {@code regprocedure} text of {@code oid}, or null if it is no function's. */
  static @Nullable String findNameWithArguments(ExecutionContext context, int oid) {
    RoutineDefinition routine = context.getCatalog().find(RoutineDefinition.class, oid);
    if (routine != null) {
      return new RoutinePrinter(context, routine).printSignature();
    }
    Signature signature = findSignature(context, oid);
    return signature == null
        ? INPUT_FUNCTIONS.get(oid)
        : signature.getParameterTypes().stream()
            .map(DataType::getDisplayName)
            .collect(Collectors.joining(",", Identifiers.quote(signature.name()) + "(", ")"));
  }

  /** Returns the OID of the only function called {@code text}. */
  static int resolveName(ExecutionContext context, String text) {
    return requireOne(
        findOids(context, new RoutineStatement.Signature(parseName(context, text), null)), text);
  }

  /** Returns the OID of the function that {@code text} names in the form {@code name(types)}. */
  static int resolveSignature(ExecutionContext context, String text) {
    int opening = text.indexOf('(');
    if (opening < 0 || text.lastIndexOf(')') < opening) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "expected a parenthesized list of types in \"" + text + "\"");
    }
    try {
      // Unlike in a statement, the name may be a keyword. An input function takes types that do not
      // exist here.
      QualifiedName name = parseName(context, text.substring(0, opening));
      RoutineStatement.Signature signature =
          new RoutineStatement.Signature(
              name,
              INPUT_FUNCTIONS.containsValue(name.name())
                  ? null
                  : Parser.parseParameters(text.substring(opening)));
      return requireOne(findOids(context, signature).stream().limit(1).toList(), text);
    } catch (SqlException e) {
      throw e.without(SqlException.Field.POSITION);
    }
  }

  private static List<Integer> findOids(
      ExecutionContext context, RoutineStatement.Signature signature) {
    QualifiedName name = signature.name();
    NameResolver resolver = context.createResolver();
    List<Integer> oids = new ArrayList<>();
    if (name.schema() == null || name.schema().equals("pg_catalog")) {
      INPUT_FUNCTIONS.keySet().stream()
          .filter(oid -> name.name().equals(INPUT_FUNCTIONS.get(oid)))
          .forEach(oids::add);
      RoutineLookup.findBuiltIns(context, signature)
          .forEach(builtIn -> oids.add(FunctionOids.getOid(builtIn)));
    }
    DdlStatement.ObjectKind kind =
        signature.parameters() == null
            ? DdlStatement.ObjectKind.ROUTINE
            : DdlStatement.ObjectKind.FUNCTION;
    RoutineLookup.findMatches(resolver, kind, signature)
        .forEach(routine -> oids.add(routine.oid()));
    return oids;
  }

  private static int requireOne(List<Integer> oids, String text) {
    if (oids.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "function \"" + text + "\" does not exist");
    }
    if (oids.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION, "more than one function named \"" + text + "\"");
    }
    return oids.getFirst();
  }

  private static QualifiedName parseName(ExecutionContext context, String text) {
    QualifiedName name = Identifiers.parseQualifiedName(text);
    context.getCatalog().requireOwnName(name);
    return name;
  }
}
