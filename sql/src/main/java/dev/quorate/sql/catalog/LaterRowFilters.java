package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.PolicyStatement.Command;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The policies and views that have changed since a snapshot. A new filter on the snapshot's rows
 * would not be serializable, and the old one would show rows that are hidden now, so {@link
 * NameResolver} refuses a statement that such a change may restrict.
 *
 * @param changedOids the views with another definition, the views and policies that use such a view
 *     or a replaced routine, and the tables with such policies or with other ones
 */
record LaterRowFilters(Catalog later, Set<Integer> changedOids) {
  /** Returns null if no policy or view of {@code original} differs in {@code later}. */
  static @Nullable LaterRowFilters find(Catalog original, Catalog later) {
    Set<Integer> oids = new HashSet<>();
    for (ViewDefinition view : original.list(ViewDefinition.class)) {
      ViewDefinition successor = later.find(ViewDefinition.class, view.oid());
      if (successor != null && !view.isHidden() && !describe(view).equals(describe(successor))) {
        oids.add(view.oid());
      }
    }
    oids.addAll(listUserOids(original, later, oids));
    for (Table table : original.list(Table.class)) {
      Table successor = later.find(Table.class, table.oid());
      if (successor != null
          && successor.acl().rowSecurity().contains(Acl.RowSecurity.ENABLED)
          && !(table.acl().rowSecurity().equals(successor.acl().rowSecurity())
              && Set.copyOf(original.getPolicies(table.oid()))
                  .equals(Set.copyOf(later.getPolicies(table.oid())))
              && original.getPolicies(table.oid()).stream()
                  .map(Policy::oid)
                  .noneMatch(oids::contains))) {
        oids.add(table.oid());
      }
    }
    return oids.isEmpty() ? null : new LaterRowFilters(later, oids);
  }

  /** Returns the views and policies that use a changed view or a replaced routine. */
  private static Set<Integer> listUserOids(
      Catalog original, Catalog later, Set<Integer> changedViewOids) {
    Set<Integer> replacedOids = new HashSet<>(changedViewOids);
    for (RoutineDefinition routine : original.list(RoutineDefinition.class)) {
      RoutineDefinition successor = later.find(RoutineDefinition.class, routine.oid());
      if (successor != null && !successor.body().source().equals(routine.body().source())) {
        replacedOids.add(routine.oid());
      }
    }
    if (replacedOids.isEmpty()) {
      return Set.of();
    }
    Set<Integer> userOids = new HashSet<>();
    for (ViewDefinition view : original.list(ViewDefinition.class)) {
      // A materialized view has stored its rows.
      if ((view.isHidden()
              ? view.isPolicyCondition()
              : later.find(ViewDefinition.class, view.oid()) != null)
          && usesAny(original, view.oid(), replacedOids, new HashSet<>())) {
        userOids.add(view.getVisibleOid());
      }
    }
    return userOids;
  }

  /** Returns whether {@code relationOid} is a view that is, reads or calls one of {@code oids}. */
  private static boolean usesAny(
      Catalog catalog, int relationOid, Set<Integer> oids, Set<Integer> visitedOids) {
    ViewDefinition view = catalog.find(ViewDefinition.class, relationOid);
    return view != null
        && visitedOids.add(relationOid)
        && (oids.contains(relationOid)
            || RoutineCalls.findReachable(catalog, view.query()).stream()
                .anyMatch(routine -> oids.contains(routine.oid()))
            || view.references().stream()
                .anyMatch(reference -> usesAny(catalog, reference.oid(), oids, visitedOids)));
  }

  boolean hasChanged(Relation relation) {
    return changedOids.contains(relation.oid());
  }

  /** Returns whether {@code table} has changed, and now has policies for {@code role}. */
  boolean appliesTo(Role role, Relation table) {
    Role successor = hasChanged(table) ? later.find(Role.class, role.oid()) : null;
    return successor != null
        && later.isSubjectToRowSecurity(successor, later.get(Relation.class, table.oid()).acl());
  }

  /**
   * Returns whether the later policies of {@code role} for {@code command} lack a permissive one of
   * {@code original}, have a further restrictive one, or use a replaced view or routine.
   */
  boolean mayRestrict(Catalog original, Role role, Table table, Command command) {
    if (!appliesTo(role, table)) {
      return false;
    }
    Role successor = later.get(Role.class, role.oid());
    return NameResolver.listPolicies(original, role, table, command).stream()
            .anyMatch(policy -> changedOids.contains(policy.oid()))
        || !describePolicies(later, successor, table, command, true)
            .containsAll(describePolicies(original, role, table, command, true))
        || !describePolicies(original, role, table, command, false)
            .containsAll(describePolicies(later, successor, table, command, false));
  }

  /** Omits names and OIDs, since a migration often drops a policy and creates it again. */
  private static Set<List<Object>> describePolicies(
      Catalog catalog, Role role, Table table, Command command, boolean isPermissive) {
    return NameResolver.listPolicies(catalog, role, table, command).stream()
        .filter(policy -> policy.isPermissive() == isPermissive)
        .map(policy ->
            List.<Object>of(
                describeCondition(catalog, policy.usingOid()),
                describeCondition(catalog, command == Command.SELECT ? 0 : policy.checkOid())))
        .collect(Collectors.toSet());
  }

  private static List<Object> describeCondition(Catalog catalog, int viewOid) {
    return viewOid == 0 ? List.of() : describe(catalog.get(ViewDefinition.class, viewOid));
  }

  /** Returns what determines the rows that can be read or written through {@code view}. */
  private static List<Object> describe(ViewDefinition view) {
    return List.of(
        view.query(),
        view.options(),
        view.references().stream()
            .map(reference -> List.of(reference.oid(), reference.usedColumns()))
            .toList());
  }
}
