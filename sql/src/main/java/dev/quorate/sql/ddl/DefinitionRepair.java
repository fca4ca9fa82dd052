package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.binder.AnonymousRows;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.IndexState;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.UpgradeState;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.dml.TriggerConditions;
import dev.quorate.sql.function.FunctionDefinition;
import dev.quorate.sql.function.FunctionOids;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.stream.Stream;

/**
 * Rewrites the definitions of cluster version 3 that version 4 has broken. It is part of the raise
 * to version 5, since clusters have reached version 4 without it.
 */
final class DefinitionRepair {
  private static final String REGPROC = "regproc";

  private final ExecutionContext context;
  private final boolean isFromVersion3;

  /** The enums that stored text names without a schema, and that a new built-in type hides. */
  private final List<String> hiddenEnumNames;

  private DefinitionRepair(ExecutionContext context, ClusterVersion oldVersion) {
    this.context = context;
    isFromVersion3 = !oldVersion.isAtLeast(ClusterVersion.V4);
    hiddenEnumNames =
        context.getCatalog().list(EnumType.class).stream()
            .filter(type -> type.schemaOid() == Catalog.PUBLIC_SCHEMA_OID)
            .map(EnumType::name)
            .filter(
                name -> Stream.ofNullable(Types.findByName(name)).anyMatch(DataType::needsVersion4))
            .toList();
  }

  /** The catalog of {@code context} has the new version. Version 3 has no other database. */
  static void run(DdlContext context, ClusterVersion oldVersion) {
    DefinitionRepair repair = new DefinitionRepair(context.createExecutionContext(), oldVersion);
    for (Relation relation : context.getCatalog().list(Relation.class)) {
      Relation repaired = NullIfMigration.rewriteIfValid(relation, repair::repairRelation);
      if (!repaired.equals(relation)) {
        context.editor.put(repaired);
        if (repaired instanceof Table table) {
          table.indexes().forEach(index -> verifyAgainIfDefective(context, index));
        }
      }
    }
  }

  /** The defect can be that its expressions were invalid. */
  private static void verifyAgainIfDefective(DdlContext context, Index index) {
    UpgradeState state = context.getCatalog().getUpgradeState();
    if (state.getIndexState(index) == IndexState.DEFECTIVE) {
      context.editor.put(state.withUnverifiedIndex(index.storageId()));
    }
  }

  private Relation repairRelation(Relation relation) {
    Relation repaired =
        StoredExpressions.mayNameAny(relation, hiddenEnumNames)
                || StoredExpressions.mayNameAny(relation, List.of(REGPROC))
            ? qualifyNames(relation)
            : relation;
    // From version 4 on, a valid text can mean the built-in type.
    Relation fallback = isFromVersion3 ? repaired : relation;
    if ((repaired.equals(fallback) && !(relation instanceof ViewDefinition)) || isValid(fallback)) {
      return fallback;
    }
    if (repaired instanceof ViewDefinition view && !isValid(view)) {
      ExecutionContext earlier = context.withBindingVersion(ClusterVersion.V3).forBindingOnly();
      ViewDefinition renamed = ShadowedAliases.renameInView(view, earlier);
      repaired =
          isValid(renamed)
              ? renamed
              : renamed.withQuery(SqlPrinter.print(AnonymousRows.keepInView(renamed, earlier)));
    }
    return isValid(repaired) ? repaired : fallback;
  }

  private boolean isValid(Relation relation) {
    return DefinitionCheck.findError(relation, context) == null;
  }

  private Relation qualifyNames(Relation relation) {
    return switch (relation) {
      case Table table -> StoredExpressions.rewriteAll(table, this::qualifyTree);
      case ViewDefinition view ->
          view.withQuery(SqlPrinter.print(qualifyTree(Parser.parseQuery(view.query()))))
              .withColumns(
                  StoredExpressions.rewriteAll(TriggerConditions.toTable(view), this::qualifyTree)
                      .columns());
      default -> relation;
    };
  }

  private <T> T qualifyTree(T tree) {
    return Trees.rewrite(
        tree,
        node ->
            switch (node) {
              case TypeName type
                  when type.name().schema() == null
                      && hiddenEnumNames.contains(type.name().name()) ->
                  new TypeName(
                      QualifiedName.of("public", type.name().name()),
                      type.modifiers(),
                      type.isArray());
              case Expr.Cast cast when cast.type().name().name().equals(REGPROC) ->
                  selectEarlierOverload(cast);
              default -> node;
            });
  }

  /** A {@code regproc} constant is ambiguous once its function has gained an overload. */
  private Expr selectEarlierOverload(Expr.Cast cast) {
    if (!(cast.operand() instanceof Expr.Literal name) || cast.type().isArray()) {
      return cast;
    }
    FunctionRegistry functions = context.getEnvironment().functions();
    List<FunctionDefinition> earlier = functions.getVersion3Subset().findOverloads(name.text());
    if (earlier.size() != 1 || functions.findOverloads(name.text()).size() == 1) {
      return cast;
    }
    long oid = FunctionOids.getOid(earlier.getFirst().signature());
    Expr signature =
        new Expr.Literal(name.kind(), Types.REGPROCEDURE.formatText(oid, context), name.position());
    return new Expr.Cast(
        new Expr.Cast(signature, Parser.parseTypeName("regprocedure"), cast.position()),
        cast.type(),
        cast.position());
  }
}
