package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.PolicyStatement;
import dev.quorate.sql.ast.PolicyStatement.Command;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Policy;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.ddl.Dependencies.Item;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.TableLockMode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Executes the statements about policies. */
final class PolicyDdl {
  private static final Set<SqlState> MISSING_STATES =
      Set.of(SqlState.UNDEFINED_OBJECT, SqlState.UNDEFINED_TABLE);

  private PolicyDdl() {}

  static void execute(DdlContext context, PolicyStatement statement) {
    switch (statement) {
      case PolicyStatement.Create create -> create(context, create);
      case PolicyStatement.Alter alter ->
          store(context, resolveOwned(context, alter.policy()), alter.clauses());
      case PolicyStatement.Rename(var name, String newName) -> {
        Policy policy = resolveOwned(context, name);
        requireFreeName(context, context.getTable(policy.tableOid()), newName);
        put(context, policy.withName(newName));
      }
      case PolicyStatement.Drop drop -> drop(context, drop);
      case PolicyStatement.Comment(var name, String text) ->
          context.editor.setComment(
              resolveOwned(context, name).oid(), 0, text == null || text.isEmpty() ? null : text);
    }
  }

  /**
   * Removes {@code roleOids} from {@code policy}, and returns false if it must be dropped instead.
   */
  static boolean tryRemoveRoles(DdlContext context, Policy policy, Set<Integer> roleOids) {
    List<Integer> keptOids =
        policy.roleOids().stream().filter(oid -> !roleOids.contains(oid)).toList();
    if (!keptOids.isEmpty() && !keptOids.equals(policy.roleOids())) {
      put(context, policy.withRoles(keptOids));
    }
    return !keptOids.isEmpty();
  }

  private static void create(DdlContext context, PolicyStatement.Create statement) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, statement.getCommand());
    checkClauses(statement.command(), statement.clauses());
    Table table = context.createResolver().resolvePlainTable(statement.policy().table());
    context.requireOwner(table);
    if (table.isTemporary()) {
      throw SqlException.unsupported("a policy on a temporary table");
    }
    String name = statement.policy().name();
    requireFreeName(context, table, name);
    store(
        context,
        new Policy(
            context.editor.allocateId(),
            table.oid(),
            name,
            statement.isPermissive(),
            statement.command(),
            List.of(Acl.PUBLIC),
            0,
            0),
        statement.clauses());
  }

  /** Stores {@code policy} with the clauses that are present in place of its own. */
  private static void store(DdlContext context, Policy policy, PolicyStatement.Clauses clauses) {
    checkClauses(policy.command(), clauses);
    List<Integer> roleOids =
        clauses.roles().contains("public")
            ? List.of(Acl.PUBLIC)
            : clauses.roles().stream()
                .map(name -> context.resolveOwnerOrGrantee(name).oid())
                .toList();
    put(
        context,
        policy
            .withRoles(roleOids.isEmpty() ? policy.roleOids() : roleOids)
            .withConditions(
                storeCondition(context, policy, clauses.using(), policy.usingOid()),
                storeCondition(context, policy, clauses.check(), policy.checkOid())));
  }

  /**
   * Replaces the view {@code oldOid} if there is a {@code condition}, and returns the OID to keep.
   */
  private static int storeCondition(
      DdlContext context, Policy policy, @Nullable Expr condition, int oldOid) {
    if (condition == null) {
      return oldOid;
    }
    Table table = context.getTable(policy.tableOid());
    FromItem from =
        new FromItem.Relation(
            QualifiedName.of(
                context.getCatalog().get(Schema.class, table.schemaOid()).name(), table.name()),
            null);
    Query query =
        Query.of(
            new Query.Select(
                false, List.of(), List.of(), List.of(from), condition, List.of(), null, List.of()));
    ViewDefinition view = ViewDdl.defineQuery(context, query, List.of());
    if (oldOid != 0) {
      context.editor.remove(oldOid);
    }
    context.editor.put(view.asConditionOf(policy.oid()));
    return view.oid();
  }

  /** No transaction that has used the table's previous policies may write afterwards. */
  private static void put(DdlContext context, Policy policy) {
    context.lockTable(policy.tableOid(), TableLockMode.EXCLUSIVE);
    context.editor.put(policy);
  }

  private static void drop(DdlContext context, PolicyStatement.Drop statement) {
    Policy policy;
    try {
      policy = resolveOwned(context, statement.policy());
    } catch (SqlException e) {
      context.skipOrThrow(statement.ifExists() && MISSING_STATES.contains(e.getState()), e);
      return;
    }
    Dropper.drop(context, List.of(Item.of(policy)), false);
  }

  private static void checkClauses(Command command, PolicyStatement.Clauses clauses) {
    if (clauses.check() != null && (command == Command.SELECT || command == Command.DELETE)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE");
    }
    if (clauses.using() != null && command == Command.INSERT) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT");
    }
  }

  private static Policy resolveOwned(DdlContext context, PolicyStatement.Name name) {
    Table table = context.createResolver().resolvePlainTable(name.table());
    Policy policy = context.getCatalog().findPolicy(table.oid(), name.name());
    if (policy == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, describe(name.name(), table) + " does not exist");
    }
    context.requireOwner(table);
    return policy;
  }

  private static void requireFreeName(DdlContext context, Table table, String name) {
    if (context.getCatalog().findPolicy(table.oid(), name) != null) {
      throw new SqlException(SqlState.DUPLICATE_OBJECT, describe(name, table) + " already exists");
    }
  }

  private static String describe(String name, Table table) {
    return "policy \"" + name + "\" for table \"" + table.name() + "\"";
  }
}
