package dev.quorate.sql.binder;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.runtime.VariableResolver;
import dev.quorate.sql.runtime.VariableResolver.ConflictRule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses between a column and a routine's variable of the same name. */
final class VariableReferences {
  private VariableReferences() {}

  /** Returns the parameter that {@code names} denotes, or null if it is no variable. */
  static @Nullable Scalar findVariable(Scope scope, List<String> names, boolean isStar) {
    VariableResolver variables = scope.statement.variables;
    if (variables == null || !variables.isVariable(names, isStar) || !isInStatementText(scope)) {
      return null;
    }
    ConflictRule rule = variables.getConflictRule();
    if (rule != ConflictRule.USE_VARIABLE && hasColumn(scope, names, isStar)) {
      if (rule == ConflictRule.USE_COLUMN) {
        return null;
      }
      throw new SqlException(
              SqlState.AMBIGUOUS_COLUMN,
              "column reference \"%s%s\" is ambiguous"
                  .formatted(String.join(".", names), isStar ? ".*" : ""))
          .with(
              SqlException.Field.DETAIL,
              "It could refer to either a PL/pgSQL variable or a table column.");
    }
    return scope.statement.bindParameter(variables.resolveParameterIndex(names, isStar));
  }

  /** Views and stored expressions have root scopes of their own. */
  private static boolean isInStatementText(Scope scope) {
    Scope root = scope;
    while (root.parent != null) {
      root = root.parent;
    }
    Scope topLevel = scope.statement.topLevelScope;
    return topLevel != null && root.level == topLevel.level;
  }

  private static boolean hasColumn(Scope scope, List<String> names, boolean isStar) {
    try {
      var _ = isStar ? scope.resolveSource(names) : scope.resolveColumn(names);
      return true;
    } catch (SqlException e) {
      if (e.getState() == SqlState.AMBIGUOUS_COLUMN || e.getState() == SqlState.AMBIGUOUS_ALIAS) {
        throw e;
      }
      return false;
    }
  }
}
