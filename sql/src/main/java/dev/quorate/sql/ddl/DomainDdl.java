package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.ColumnDefinition;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.TableConstraint;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.dml.Violations;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.TableLockMode;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Creates and alters domains. Their rules are edited as those of {@link DomainType#toTable}. */
final class DomainDdl {
  private DomainDdl() {}

  static void create(DdlContext context, DdlStatement.CreateDomain statement) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "a domain");
    int schemaOid = context.createResolver().resolveCreationSchema(statement.name()).oid();
    String name = statement.name().name();
    context.checkTypeNameIsFree(schemaOid, name);
    ColumnDefinition value = statement.value();
    DataType baseType =
        ColumnDefinitions.applyCollation(
            context.createResolver().resolveType(value.type()), value.collation());
    if (baseType.stripArray().getCategory() == TypeCategory.PSEUDO || baseType.is(Types.UNKNOWN)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "\"" + baseType.getDisplayName() + "\" is not a valid base type for a domain");
    }
    DomainType parent = context.getCatalog().find(DomainType.class, baseType.getDeclaredOid());
    DomainType domain =
        new DomainType(
            context.editor.allocateId(),
            context.editor.allocateId(),
            schemaOid,
            name,
            context.getCurrentRole().oid(),
            baseType,
            value.notNull(),
            parent == null ? null : parent.defaultValue(),
            List.of());
    Table rules = domain.toTable();
    if (value.defaultValue() != null) {
      rules = ColumnDefinitions.setDefault(context, rules, 0, value.defaultValue());
    }
    for (TableConstraint check : value.constraints()) {
      rules = rules.withConstraint(defineCheck(context, rules, (TableConstraint.Check) check));
    }
    context.editor.put(domain.withRules(rules));
  }

  static void alter(DdlContext context, DomainType domain, AlterAction action) {
    Table rules = domain.toTable();
    // A writer that has checked its values by the previous rules must not commit afterwards.
    listTables(context, domain)
        .forEach(table -> context.lockTable(table.oid(), TableLockMode.SHARE_ROW_EXCLUSIVE));
    switch (action) {
      case AlterAction.SetDefault set ->
          rules = ColumnDefinitions.setDefault(context, rules, 0, set.value());
      case AlterAction.SetNotNull set -> {
        if (set.notNull() && !domain.notNull()) {
          validateValues(
              context, domain, Objects::nonNull, SqlState.NOT_NULL_VIOLATION, "null values");
        }
        rules = rules.withColumn(0, rules.columns().getFirst().withNotNull(set.notNull()));
      }
      case AlterAction.AddConstraint(TableConstraint.Check written) -> {
        Constraint.Check check = defineCheck(context, rules, written);
        if (check.validated()) {
          validateCheck(context, domain, check);
        }
        rules = rules.withConstraint(check);
      }
      case AlterAction.ValidateConstraint(String name) -> {
        Constraint.Check check = (Constraint.Check) TableAlteration.resolveConstraint(rules, name);
        validateCheck(context, domain, check);
        rules = rules.withConstraint(check.withName(name).withValidated(true));
      }
      case AlterAction.RenameConstraint(String name, String newName) -> {
        Constraint check = TableAlteration.resolveConstraint(rules, name);
        ConstraintDdl.checkNewName(rules, newName);
        rules = rules.withConstraint(check.withName(newName));
      }
      case AlterAction.DropConstraint drop -> {
        if (rules.findConstraint(drop.name()) == null) {
          context.skipOrThrow(
              drop.ifExists(),
              new SqlException(
                  SqlState.UNDEFINED_OBJECT,
                  "constraint \"%s\" of domain \"%s\" does not exist"
                      .formatted(drop.name(), domain.name())));
        }
        dropChecks(context, domain, check -> check.name().equals(drop.name()));
        return;
      }
      default -> throw ObjectAlteration.createWrongKindError(domain);
    }
    context.editor.put(domain.withRules(rules));
  }

  static void dropChecks(DdlContext context, DomainType domain, Predicate<Constraint> isDropped) {
    Table rules = domain.toTable();
    rules.constraints().stream()
        .filter(isDropped)
        .forEach(check -> context.editor.setComment(check.oid(), 0, null));
    context.editor.put(
        domain.withRules(
            rules.withConstraints(
                rules.constraints().stream().filter(isDropped.negate()).toList())));
  }

  private static Constraint.Check defineCheck(
      DdlContext context, Table rules, TableConstraint.Check written) {
    for (Expr node : Trees.findAll(written.condition(), Expr.class)) {
      if (node instanceof Expr.Star
          || (node instanceof Expr.ColumnRef column
              && !column.names().equals(List.of(DomainType.VALUE_NAME)))) {
        throw node.position()
            .attachTo(
                new SqlException(
                    SqlState.UNDEFINED_COLUMN, "the check of a domain can refer only to VALUE"));
      }
    }
    String name = written.name();
    if (name == null) {
      name = GeneratedNames.chooseConstraintName(context, rules, List.of(), "check");
    }
    ConstraintDdl.checkNewName(rules, name);
    Expr condition =
        StoredExpressions.normalize(
            context, rules, written.condition(), TableExpressions::compileCondition);
    return new Constraint.Check(
        context.editor.allocateId(),
        name,
        List.of(),
        SqlPrinter.print(condition),
        !written.notValid(),
        false);
  }

  private static void validateCheck(DdlContext context, DomainType domain, Constraint.Check check) {
    ExecutionContext execution = context.createExecutionContext();
    Scalar condition = context.createExpressions(domain.toTable()).compileCheck(check.expression());
    validateValues(
        context,
        domain,
        value ->
            !(condition.evaluate(new Object[] {value}, execution) instanceof Boolean holds)
                || holds,
        SqlState.CHECK_VIOLATION,
        "values that violate the new constraint");
  }

  private static void validateValues(
      DdlContext context,
      DomainType domain,
      Predicate<@Nullable Object> isValid,
      SqlState state,
      String problem) {
    TemporaryDependencies.checkValidation(context, domain);
    for (Table table : listTables(context, domain)) {
      for (int position : table.getLivePositions()) {
        Column column = table.columns().get(position);
        if (!column.type().contains(part -> part.getDeclaredOid() == domain.oid())) {
          continue;
        }
        if (!column.type().isDomain() || !column.type().is(domain.baseType())) {
          throw RowTypeChanges.createInUseError(domain, table, column);
        }
        BitSet columns = new BitSet();
        columns.set(position);
        TableSweep.visitRowsAsCaller(
            context,
            table,
            columns,
            TableSweep.EncodedPart.NONE,
            (_, row) -> {
              if (!isValid.test(row[position])) {
                String message =
                    "column \"%s\" of table \"%s\" contains %s"
                        .formatted(column.name(), table.name(), problem);
                throw Violations.create(
                        context.createExecutionContext(), state, table, message, null)
                    .with(SqlException.Field.COLUMN, column.name());
              }
            });
      }
    }
  }

  private static List<Table> listTables(DdlContext context, DomainType domain) {
    return context.getCatalog().listTypeUsers(domain).stream()
        .filter(Table.class::isInstance)
        .map(Table.class::cast)
        .toList();
  }
}
