package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.PolicyStatement.Command;
import java.util.List;
import java.util.stream.Stream;

/**
 * A policy of row-level security. Each condition is the WHERE clause of a hidden view of the table,
 * and so follows renames and has dependencies as any view does.
 *
 * @param roleOids the roles that it applies to, or {@link Acl#PUBLIC}
 * @param usingOid the view of USING, or 0
 * @param checkOid the view of WITH CHECK, or 0
 */
public record Policy(
    int oid,
    int tableOid,
    String name,
    boolean isPermissive,
    Command command,
    List<Integer> roleOids,
    int usingOid,
    int checkOid)
    implements CatalogObject {

  public List<Integer> listConditionOids() {
    return Stream.of(usingOid, checkOid).filter(conditionOid -> conditionOid != 0).toList();
  }

  public Policy withName(String newName) {
    return new Policy(oid, tableOid, newName, isPermissive, command, roleOids, usingOid, checkOid);
  }

  public Policy withRoles(List<Integer> newRoleOids) {
    return new Policy(oid, tableOid, name, isPermissive, command, newRoleOids, usingOid, checkOid);
  }

  public Policy withConditions(int newUsingOid, int newCheckOid) {
    return new Policy(
        oid, tableOid, name, isPermissive, command, roleOids, newUsingOid, newCheckOid);
  }
}
