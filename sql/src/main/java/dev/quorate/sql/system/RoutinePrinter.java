package dev.quorate.sql.system;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineDefinition.Mode;
import dev.quorate.sql.catalog.RoutineDefinition.Parameter;
import dev.quorate.sql.catalog.RoutineTypes;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.function.PolymorphicTypes;
import dev.quorate.sql.function.Signature;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code pg_get_functiondef} and the functions that print its parts. */
final class RoutinePrinter {
  /** The settings whose values are lists of names, each of which is printed as a literal. */
  private static final Set<String> LIST_SETTINGS = Set.of("search_path", "temp_tablespaces");

  private final ExecutionContext context;
  private final RoutineDefinition routine;

  RoutinePrinter(ExecutionContext context, RoutineDefinition routine) {
    this.context = context.forBindingOnly();
    this.routine = routine;
  }

  static void defineFunctions(CatalogFunctions functions) {
    Function<Signature, @Nullable String> printTypes =
        signature ->
            signature.getParameterTypes().stream()
                .map(DataType::toString)
                .collect(Collectors.joining(", "));
    define(functions, "pg_get_functiondef", RoutinePrinter::printDefinition, _ -> null);
    define(
        functions,
        "pg_get_function_sqlbody",
        printer -> printer.routine.body().isStandard() ? printer.printStandardBody() : null,
        _ -> null);
    define(
        functions,
        "pg_get_function_result",
        RoutinePrinter::printResult,
        signature -> signature.resultType().toString());
    define(
        functions,
        "pg_get_function_arguments",
        printer -> printer.printParameters(true),
        printTypes);
    define(
        functions,
        "pg_get_function_identity_arguments",
        printer -> printer.printParameters(false),
        printTypes);
    functions.define(
        "pg_get_function_arg_default(oid, int4) text",
        call -> {
          RoutineDefinition routine = call.findObject(RoutineDefinition.class);
          int number = call.getInt(1);
          return routine == null || number < 1 || number > routine.parameters().size()
              ? null
              : new RoutinePrinter(call.context(), routine)
                  .printDefault(routine.parameters().get(number - 1));
        });
    functions.define(
        "pg_function_is_visible(oid) bool",
        call -> {
          RoutineDefinition routine = call.findObject(RoutineDefinition.class);
          if (routine == null) {
            return Procedures.findName(call.context(), call.getInt(0)) == null ? null : true;
          }
          return NameTranslator.getVisibleName(routine, call.context()).schema() == null;
        });
  }

  private static void define(
      CatalogFunctions functions,
      String name,
      Function<RoutinePrinter, @Nullable String> userDefined,
      Function<Signature, @Nullable String> builtIn) {
    functions.define(
        name + "(oid) text",
        call -> {
          RoutineDefinition routine = call.findObject(RoutineDefinition.class);
          if (routine != null) {
            return userDefined.apply(new RoutinePrinter(call.context(), routine));
          }
          Signature signature = Procedures.findSignature(call.context(), call.getInt(0));
          return signature == null ? null : builtIn.apply(signature);
        });
  }

  /** Returns the {@code regprocedure} text. */
  String printSignature() {
    return routine.listInputTypeOids().stream()
        .map(this::printType)
        .collect(
            Collectors.joining(
                ",",
                Identifiers.quote(NameTranslator.getVisibleName(routine, context)) + "(",
                ")"));
  }

  private String printStandardBody() {
    return printMark(context, routine)
        + printOperandTypes()
        + new StandardBodyPrinter(context, routine).printBody();
  }

  /** A restore derives the operand types from the attributes, which ALTER may have changed. */
  private String printOperandTypes() {
    if (routine.keepsOperandDomain() == routine.mayHaveStoredResults()
        || !context.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V5)
        || !context.getSession().getSettings().isDumpSession()) {
      return "";
    }
    return routine.keepsOperandDomain()
        ? RoutineStatement.DOMAIN_TYPES_COMMENT
        : RoutineStatement.BASE_TYPES_COMMENT;
  }

  /** Only a dump shows the mark: a tool that compares schemas would replace the routine. */
  static String printMark(ExecutionContext context, RoutineDefinition routine) {
    return routine.attributes().usesVersion4Rules()
            && routine.body().aggregation() == null
            && context.getSession().getSettings().isDumpSession()
        ? RoutineStatement.VERSION_4_COMMENT
        : "";
  }

  private String printDefinition() {
    String schemaName = context.getCatalog().get(Schema.class, routine.schemaOid()).name();
    StringBuilder text =
        new StringBuilder(
            "CREATE OR REPLACE %s %s(%s)\n"
                .formatted(
                    routine.kind(),
                    Identifiers.quote(QualifiedName.of(schemaName, routine.name())),
                    printParameters(true)));
    if (!routine.isProcedure()) {
      text.append(" RETURNS ").append(printResult()).append('\n');
    }
    RoutineDefinition.Body body = routine.body();
    text.append(" LANGUAGE ").append(body.language()).append('\n').append(printAttributes());
    routine
        .attributes()
        .listVisibleSettings()
        .forEach((name, value) -> text.append(printSetting(name, value)));
    if (body.isStandard()) {
      return text.append(printStandardBody()).append('\n').toString();
    }
    StringBuilder quote = new StringBuilder("$").append(routine.getKindName());
    while (body.source().contains(quote)) {
      quote.append('x');
    }
    quote.append('$');
    return text.append("AS ")
        .append(quote)
        .append(printMark(context, routine))
        .append(body.source())
        .append(quote)
        .append('\n')
        .toString();
  }

  private String printAttributes() {
    RoutineDefinition.Attributes attributes = routine.attributes();
    String text =
        (attributes.volatility() == Volatility.VOLATILE ? "" : " " + attributes.volatility())
            + Map.of('s', " PARALLEL SAFE", 'r', " PARALLEL RESTRICTED")
                .getOrDefault(attributes.parallelSafety(), "")
            + (attributes.isStrict() ? " STRICT" : "")
            + (attributes.isSecurityDefiner() ? " SECURITY DEFINER" : "")
            + (attributes.isLeakproof() ? " LEAKPROOF" : "")
            + (attributes.cost() == RoutineDefinition.DEFAULT_COST
                ? ""
                : " COST " + printNumber(attributes.cost()))
            + (attributes.rowCount() == 0
                    || attributes.rowCount() == RoutineDefinition.DEFAULT_ROW_COUNT
                ? ""
                : " ROWS " + printNumber(attributes.rowCount()));
    return text.isEmpty() ? text : text + "\n";
  }

  private static String printNumber(float value) {
    return Types.FLOAT4.formatText((double) value, TypeContext.DEFAULT);
  }

  private static String printSetting(String name, String value) {
    List<String> items =
        LIST_SETTINGS.contains(name)
            ? Objects.requireNonNull(Identifiers.splitIdentifiers(value, ','))
            : List.of(value);
    return " SET %s TO %s\n"
        .formatted(
            Identifiers.quote(RoutineRows.getSettingName(name)),
            items.isEmpty()
                ? "''"
                : items.stream().map(Identifiers::quoteLiteral).collect(Collectors.joining(", ")));
  }

  private @Nullable String printResult() {
    if (routine.isProcedure()) {
      return null;
    }
    List<String> columns =
        routine.parameters().stream()
            .filter(parameter -> parameter.mode() == Mode.TABLE)
            .map(parameter -> printParameter(parameter, false))
            .toList();
    return columns.isEmpty()
        ? (routine.returnsSet() ? "SETOF " : "") + printType(routine.resultTypeOid())
        : "TABLE(" + String.join(", ", columns) + ")";
  }

  private String printParameters(boolean includesDefaults) {
    return routine.parameters().stream()
        .filter(parameter -> parameter.mode() != Mode.TABLE)
        .map(parameter -> printParameter(parameter, includesDefaults))
        .collect(Collectors.joining(", "));
  }

  private String printParameter(Parameter parameter, boolean includesDefault) {
    boolean hasMode =
        parameter.mode() != Mode.TABLE && (parameter.mode() != Mode.IN || routine.isProcedure());
    String defaultText = includesDefault ? printDefault(parameter) : null;
    return (hasMode ? parameter.mode() + " " : "")
        + (parameter.name().isEmpty() ? "" : Identifiers.quote(parameter.name()) + " ")
        + printType(parameter.typeOid())
        + (defaultText == null ? "" : " DEFAULT " + defaultText);
  }

  private @Nullable String printDefault(Parameter parameter) {
    String text = parameter.defaultExpression();
    if (text == null) {
      return null;
    }
    DataType type = RoutineTypes.getType(context.getCatalog(), parameter.typeOid());
    boolean isUntyped =
        Parser.parseExpression(text) instanceof Expr.Literal literal
            && (literal.kind() == Expr.LiteralKind.STRING
                || literal.kind() == Expr.LiteralKind.NULL);
    DefinitionPrinter printer = new DefinitionPrinter(context, false);
    if (!isUntyped || PolymorphicTypes.isPolymorphic(type)) {
      return printer.printExpression("ROW(" + text + ")", null);
    }
    String typed = text + "::" + printCastType(type);
    return Types.isBuiltIn(type) ? printer.printExpression(typed, null) : typed;
  }

  /** The SQL names character and bit would imply a length of 1. */
  private String printCastType(DataType type) {
    return type.stripArray().is(Types.BPCHAR) || type.stripArray().is(Types.BIT)
        ? SystemObjectNames.formatQualifiedType(context.getCatalog(), type)
        : SystemObjectNames.formatType(context, type);
  }

  private String printType(int oid) {
    return SystemObjectNames.formatType(context, RoutineTypes.getType(context.getCatalog(), oid));
  }
}
