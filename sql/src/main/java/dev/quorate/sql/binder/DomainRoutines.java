package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.function.FunctionContext;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.RoutineInvoker;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the routines in the checks of domains visible to routing and planning. */
final class DomainRoutines {
  /** Stands for the routines that the expression under it runs. */
  private static final class Marker implements Implementation.Nary, Implementation.UserDefined {
    @Override
    public @Nullable Object call(FunctionContext context, Object[] arguments) {
      return arguments[0];
    }

    @Override
    public boolean isDeclaredImmutable() {
      return true;
    }
  }

  private DomainRoutines() {}

  /** Returns {@code value}, which checks the domains in its type, marked if they call routines. */
  static Scalar markChecks(Scalar value, StatementState statement) {
    return markChecks(value, value.type(), statement);
  }

  static Scalar markChecks(Scalar value, DataType checkedType, StatementState statement) {
    if (Types.isBuiltIn(checkedType) || !addEffects(checkedType, statement)) {
      return value;
    }
    return Call.create(
        new Routine(
            "checked", List.of(), value.type(), Volatility.STABLE, false, false, new Marker()),
        List.of(value));
  }

  /** Adds the effects of the routines that the checks of {@code type} call, if there are any. */
  static boolean addEffects(DataType type, StatementState statement) {
    Catalog catalog = statement.resolver.getCatalog();
    boolean callsRoutine = false;
    DomainType domain = catalog.find(DomainType.class, type.getDeclaredOid());
    for (Constraint.Check check : domain == null ? List.<Constraint.Check>of() : domain.checks()) {
      for (Expr.FunctionCall call :
          Trees.findAll(Parser.parseExpression(check.expression()), Expr.FunctionCall.class)) {
        RoutineDefinition routine =
            catalog.find(RoutineDefinition.class, RoutineDefinition.findStoredOid(call.name()));
        if (routine != null) {
          statement.effects.addAll(RoutineInvoker.getEffects(routine));
          callsRoutine = true;
        }
      }
    }
    for (DataType component : type.listComponents()) {
      callsRoutine |= addEffects(component, statement);
    }
    return callsRoutine;
  }
}
