package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.ResolvedFunction;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the subscripts and slices of arrays, {@code jsonb} values and names. */
final class SubscriptBinder {
  private final StatementState statement;
  private final ExpressionBinder expressions;

  SubscriptBinder(StatementState statement, ExpressionBinder expressions) {
    this.statement = statement;
    this.expressions = expressions;
  }

  /** Binds a chain of subscripts together: if one is a slice, all are. */
  Scalar bindSubscripts(Expr expr) {
    List<Expr> chain = new ArrayList<>();
    Expr base = expr;
    while (base instanceof Expr.Subscript || base instanceof Expr.Slice) {
      chain.addFirst(base);
      base = base instanceof Expr.Subscript step ? step.operand() : ((Expr.Slice) base).operand();
    }
    Scalar container = expressions.bind(base);
    boolean isSlice = chain.stream().anyMatch(Expr.Slice.class::isInstance);
    if (container.type().is(Types.JSONB) && !isSlice) {
      return bindJsonPath(container, chain);
    }
    if (container.type().is(Types.NAME)
        && expr instanceof Expr.Subscript(Expr.ColumnRef column, Expr index, Position position)) {
      // A name is also a zero-based array of "char", which pg_dump relies on.
      Expr one = new Expr.Literal(Expr.LiteralKind.INTEGER, "1", position);
      List<Expr> arguments = List.of(column, new Expr.Binary("+", index, one, position), one);
      return expressions.bind(
          new Expr.Cast(
              Expr.FunctionCall.of(QualifiedName.of("substr"), arguments),
              TypeName.ofBuiltin("char"),
              position));
    }
    if (!container.type().isArray()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot subscript type %s because it does not support subscripting"
              .formatted(container.type().getDisplayName()));
    }
    List<Scalar> operands = new ArrayList<>(List.of(container));
    for (Expr step : chain) {
      if (step instanceof Expr.Slice slice) {
        operands.add(bindSubscript(slice.lower(), Integer.MIN_VALUE));
        operands.add(bindSubscript(slice.upper(), Integer.MAX_VALUE));
      } else {
        if (isSlice) {
          operands.add(bindSubscript(null, 1));
        }
        operands.add(bindSubscript(((Expr.Subscript) step).index(), 0));
      }
    }
    return isSlice ? Constructs.createSlice(operands) : Constructs.createSubscript(operands);
  }

  private Scalar bindJsonPath(Scalar container, List<Expr> chain) {
    List<Scalar> arguments = new ArrayList<>(List.of(container));
    for (Expr step : chain) {
      Scalar index = bindJsonSubscript(((Expr.Subscript) step).index());
      arguments.add(statement.coercions.coerce(index, Types.TEXT, CastContext.EXPLICIT));
    }
    ResolvedFunction function =
        statement.functions.resolveFunction("jsonb_extract_path", Scalars.getTypes(arguments));
    return Call.create(Routine.of(function), arguments);
  }

  /** Returns an integer or a string. */
  Scalar bindJsonSubscript(Expr subscript) {
    Scalar index = statement.coercions.resolveUnknown(expressions.bind(subscript));
    if (!index.type().isInteger() && index.type().getCategory() != TypeCategory.STRING) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "subscript type " + index.type().getDisplayName() + " is not supported");
    }
    return index;
  }

  private Scalar bindSubscript(@Nullable Expr index, long defaultIndex) {
    return index == null
        ? new Constant(Types.INT4, defaultIndex)
        : expressions.bindOperand(index, Types.INT4, "array subscript");
  }
}
