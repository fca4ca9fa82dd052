package dev.quorate.sql.system;

import dev.quorate.sql.ast.PolicyStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Policy;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Policies as rows of {@code pg_policy}, and their conditions. */
final class PolicyRows {
  /** With the OID of its view appended, this is a condition, which {@code pg_get_expr} prints. */
  private static final String CONDITION_PREFIX = "policy_condition_";

  private static final Pattern CONDITION = Pattern.compile(CONDITION_PREFIX + "[0-9]{1,10}");

  private PolicyRows() {}

  static void defineFunctions(CatalogFunctions functions) {
    for (String type : List.of("oid", "text")) {
      functions.define(
          "row_security_active(" + type + ") bool",
          call -> {
            Relation relation =
                PrivilegeFunctions.findRelation(call.context(), call.arguments()[0]);
            return relation instanceof Table
                && call.context().createResolver().isSubjectToRowSecurity(relation);
          });
    }
  }

  static void writePolicies(Catalog catalog, CatalogRowBuilder rows) {
    for (Policy policy : catalog.list(Policy.class)) {
      rows.addRow()
          .set("oid", policy.oid())
          .set("polname", policy.name())
          .set("polrelid", policy.tableOid())
          .setCode(
              "polcmd",
              policy.command() == PolicyStatement.Command.ALL
                  ? '*'
                  : Privilege.valueOf(policy.command().name()).getCode())
          .set("polpermissive", policy.isPermissive())
          .setIntegers("polroles", policy.roleOids().stream().mapToInt(Integer::intValue), 1)
          .set("polqual", policy.usingOid() == 0 ? null : CONDITION_PREFIX + policy.usingOid())
          .set(
              "polwithcheck", policy.checkOid() == 0 ? null : CONDITION_PREFIX + policy.checkOid());
    }
  }

  /** Returns the view that {@code nodeTree} stands for, if it is the condition of a policy. */
  static @Nullable ViewDefinition findCondition(Catalog catalog, String nodeTree) {
    ViewDefinition view =
        CONDITION.matcher(nodeTree).matches()
            ? catalog.find(
                ViewDefinition.class,
                (int) Long.parseLong(nodeTree.substring(CONDITION_PREFIX.length())))
            : null;
    return view != null && view.isPolicyCondition() ? view : null;
  }
}
