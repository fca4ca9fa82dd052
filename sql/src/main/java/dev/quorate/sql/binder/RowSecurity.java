package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.PolicyStatement.Command;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Policy;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.planner.BoundTable;
import dev.quorate.sql.planner.LogicalNode;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds the policies of one reference to a table. See journal/row-security.md. */
public final class RowSecurity {
  /**
   * A row must satisfy one of the conditions with {@code viewOids}.
   *
   * @param policyName null for the permissive policies
   */
  private record Requirement(@Nullable String policyName, List<Integer> viewOids) {}

  private final StatementState statement;
  private final NameResolver resolver;
  private final BoundTable table;
  private final boolean isEnforced;

  /** {@code resolver} has the role that names the table: the caller, or a view's owner. */
  RowSecurity(StatementState statement, NameResolver resolver, BoundTable table) {
    this.statement = statement;
    this.resolver = resolver;
    this.table = table;
    isEnforced =
        statement.checksAccess() && isEnforced(statement.context, resolver, table.getTable());
  }

  /**
   * Returns whether policies limit the rows of {@code table} for the role of {@code resolver}. With
   * {@code row_security} off, it throws 42501 instead of returning true.
   */
  public static boolean isEnforced(ExecutionContext context, NameResolver resolver, Table table) {
    boolean isSubject = resolver.isSubjectToRowSecurity(table);
    if (isSubject && !context.getPlanEnvironment().permitsRowSecurity()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "query would be affected by row-level security policy for table \""
              + table.name()
              + "\"");
    }
    return isSubject;
  }

  /** Returns the rows that USING permits for all {@code commands}, behind a barrier. */
  LogicalNode bindScan(List<Command> commands) {
    LogicalNode scan = new LogicalNode.TableScan(table);
    Scalar condition = bindFilter(commands);
    return condition.equals(Constant.TRUE)
        ? scan
        : new LogicalNode.Barrier(new LogicalNode.Filter(scan, condition));
  }

  /** Returns the condition of {@link #bindScan}. */
  Scalar bindFilter(List<Command> commands) {
    return isEnforced
        ? Junction.and(
            listRequirements(commands, false).stream().map(this::bindRequirement).toList())
        : Constant.TRUE;
  }

  /** Returns the checks of a row that a statement with {@code commands} stores. */
  List<RowCheck> bindNewRowChecks(List<Command> commands) {
    return bindChecks(listRequirements(commands, true), "new", "");
  }

  /**
   * Returns USING as checks, for a statement that cannot skip the row. It is the "{@code rowName}
   * row".
   */
  List<RowCheck> bindExistingRowChecks(List<Command> commands, String rowName) {
    return bindChecks(listRequirements(commands, false), rowName, " (USING expression)");
  }

  private List<RowCheck> bindChecks(List<Requirement> requirements, String rowName, String suffix) {
    return requirements.stream()
        .map(requirement ->
            new RowCheck(
                statement.binder.compile(bindRequirement(requirement), Clause.WHERE),
                "%s row violates row-level security policy%s%s for table \"%s\""
                    .formatted(
                        rowName,
                        requirement.policyName() == null
                            ? ""
                            : " \"" + requirement.policyName() + "\"",
                        suffix,
                        table.getTable().name())))
        .toList();
  }

  private List<Requirement> listRequirements(List<Command> commands, boolean isNewRow) {
    if (!isEnforced) {
      return List.of();
    }
    // A policy for ALL gives several commands the same requirement.
    Set<Requirement> requirements = new LinkedHashSet<>();
    for (Command command : commands) {
      List<Integer> permissiveOids = new ArrayList<>();
      List<Requirement> restrictions = new ArrayList<>();
      for (Policy policy : resolver.listPolicies(table.getTable(), command)) {
        int viewOid =
            isNewRow && command != Command.SELECT && policy.checkOid() != 0
                ? policy.checkOid()
                : policy.usingOid();
        if (viewOid != 0 && policy.isPermissive()) {
          permissiveOids.add(viewOid);
        } else if (viewOid != 0) {
          restrictions.add(new Requirement(policy.name(), List.of(viewOid)));
        }
      }
      requirements.add(new Requirement(null, permissiveOids));
      if (!permissiveOids.isEmpty()) {
        requirements.addAll(restrictions);
      }
    }
    return List.copyOf(requirements);
  }

  private Scalar bindRequirement(Requirement requirement) {
    return requirement.viewOids().isEmpty()
        ? Constant.FALSE
        : Junction.or(requirement.viewOids().stream().map(this::bindCondition).toList());
  }

  private Scalar bindCondition(int viewOid) {
    StoredSelect stored =
        StoredSelect.parse(resolver.getCatalog().get(ViewDefinition.class, viewOid), statement);
    Expr condition = Objects.requireNonNull(stored.getSelect().where());
    int tableOid = table.getTable().oid();
    boolean hasSubquery = !Trees.findAll(condition, Query.class).isEmpty();
    if (hasSubquery && !statement.activePolicyTableOids.add(tableOid)) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "infinite recursion detected in policy for relation \"" + table.getTable().name() + "\"");
    }
    Scalar bound =
        stored.bindWhere(
            stored.createScope(
                statement, resolver.forPolicy(stored.view()), Source.ofTable(table, resolver)));
    if (hasSubquery) {
      statement.activePolicyTableOids.remove(tableOid);
    }
    return bound;
  }
}
