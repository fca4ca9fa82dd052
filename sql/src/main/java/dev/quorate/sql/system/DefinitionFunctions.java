package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.system.CatalogFunctions.Call;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code format_type} and the {@code pg_get_*} functions. Each returns null for an unknown OID. */
final class DefinitionFunctions {
  /**
   * The printers of kinds of object that do not exist here, so that every OID is unknown to them.
   */
  private static final List<String> ABSENT_OBJECT_PRINTERS =
      List.of("pg_get_statisticsobjdef(oid) text", "pg_get_statisticsobjdef_columns(oid) text");

  private record TableAndConstraint(Table table, Constraint constraint) {}

  private static final CatalogCache<Map<Integer, TableAndConstraint>> CONSTRAINTS_BY_OID =
      new CatalogCache<>();

  private DefinitionFunctions() {}

  static void defineFunctions(CatalogFunctions functions) {
    functions.defineAcceptingNulls("format_type(oid, int4) text", DefinitionFunctions::formatType);
    functions.define(
        "pg_get_expr(pg_node_tree, oid, bool = false) text",
        call ->
            call.getText(0).matches(Pattern.quote(PartitionPrinter.BOUND_PREFIX) + "\\d{1,10}")
                ? new PartitionPrinter(call.context()).printBound(call.getText(0))
                : createPrinter(call, 2)
                    .printExpression(
                        call.getText(0), call.getCatalog().find(Relation.class, call.getInt(1))));
    functions.define("pg_get_indexdef(oid) text", call -> printIndex(call, 0, false));
    functions.define(
        "pg_get_indexdef(oid, int4, bool) text",
        call -> printIndex(call, call.getInt(1), call.getBoolean(2)));
    functions.define(
        "pg_get_constraintdef(oid, bool = false) text", DefinitionFunctions::printConstraint);
    functions.define(
        "pg_get_viewdef(oid, bool = false) text",
        call -> printView(call, call.findObject(Relation.class)));
    functions.define(
        "pg_get_viewdef(text, bool = false) text", call -> printView(call, resolveRelation(call)));
    functions.define("pg_get_ruledef(oid, bool = false) text", DefinitionFunctions::printRule);
    functions.define(
        "pg_get_serial_sequence(text, text) text", DefinitionFunctions::findSerialSequence);
    functions.define(
        "pg_get_userbyid(oid) name",
        call ->
            call.findObject(CatalogObject.class) instanceof Role role
                ? role.name()
                : "unknown (OID=" + call.arguments()[0] + ")");
    functions.define(
        "oidvectortypes(oidvector) text",
        call ->
            Arrays.stream(((ArrayValue) call.arguments()[0]).elements())
                .map(oid -> formatType(new Call(call.context(), new Object[] {oid, null})))
                .collect(Collectors.joining(", ")));
    ABSENT_OBJECT_PRINTERS.forEach(declaration -> functions.define(declaration, _ -> null));
  }

  private static DefinitionPrinter createPrinter(Call call, int prettyIndex) {
    return new DefinitionPrinter(call.context(), call.getBoolean(prettyIndex));
  }

  private static @Nullable String formatType(Call call) {
    if (call.arguments()[0] == null) {
      return null;
    }
    DataType type = call.getCatalog().findType(call.getInt(0));
    if (type == null) {
      return call.getInt(0) == 0 ? "-" : "???";
    }
    if (call.arguments()[1] == null) {
      return SystemObjectNames.formatType(call.context(), type);
    }
    boolean isBuiltin = Types.isBuiltIn(type);
    return isBuiltin && call.getInt(1) < 0
        ? SystemObjectNames.formatQualifiedType(call.getCatalog(), type)
        : SystemObjectNames.formatType(call.context(), type.withTypmod(call.getInt(1)));
  }

  private static @Nullable String printIndex(Call call, int columnNumber, boolean pretty) {
    Index index = call.findObject(Index.class);
    if (index == null) {
      return null;
    }
    DefinitionPrinter printer = new DefinitionPrinter(call.context(), pretty);
    return columnNumber == 0
        ? printer.printIndex(index)
        : printer.printIndexColumn(index, columnNumber);
  }

  private static @Nullable String printConstraint(Call call) {
    Trigger trigger = call.findObject(Trigger.class);
    if (trigger != null) {
      return "TRIGGER"
          + (trigger.isDeferrable() ? " DEFERRABLE" : "")
          + (trigger.isInitiallyDeferred() ? " INITIALLY DEFERRED" : "");
    }
    TableAndConstraint found =
        CONSTRAINTS_BY_OID
            .get(call.getCatalog(), DefinitionFunctions::indexConstraints)
            .get(call.getInt(0));
    return found == null
        ? null
        : createPrinter(call, 1).printConstraint(found.table(), found.constraint());
  }

  private static Map<Integer, TableAndConstraint> indexConstraints(Catalog catalog) {
    Map<Integer, TableAndConstraint> constraints = new HashMap<>();
    for (Table table : catalog.listTablesAndDomains()) {
      table
          .constraints()
          .forEach(constraint ->
              constraints.put(constraint.oid(), new TableAndConstraint(table, constraint)));
    }
    return constraints;
  }

  private static @Nullable String printView(Call call, @Nullable Relation relation) {
    ViewDefinition view = call.getCatalog().findQuery(relation);
    return view != null ? createPrinter(call, 1).printView(view) : null;
  }

  /** The only rules are those of views, and each has the OID of its view. */
  private static @Nullable String printRule(Call call) {
    ViewDefinition view = call.findObject(ViewDefinition.class);
    if (view == null) {
      return null;
    }
    return "CREATE RULE \"_RETURN\" AS\n    ON SELECT TO "
        + (call.getBoolean(1)
            ? SystemObjectNames.formatRelation(call.context(), view)
            : SystemObjectNames.formatQualifiedRelation(call.getCatalog(), view))
        + " DO INSTEAD "
        + printView(call, view);
  }

  private static @Nullable String findSerialSequence(Call call) {
    Relation relation = resolveRelation(call);
    Sequence sequence =
        call.getCatalog()
            .findOwnedSequence(
                relation.oid(), PrivilegeFunctions.resolveColumn(relation, call.getText(1)));
    return sequence == null
        ? null
        : SystemObjectNames.formatQualifiedRelation(call.getCatalog(), sequence);
  }

  private static Relation resolveRelation(Call call) {
    return call.context()
        .createResolver()
        .resolveRelation(Identifiers.parseQualifiedName(call.getText(0)));
  }
}
