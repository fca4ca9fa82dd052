package dev.quorate.sql.plpgsql;

import dev.quorate.sql.binder.PlanSize;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import java.util.ArrayList;
import java.util.List;

/** The command string of EXECUTE, with the expressions of its USING clause. */
record DynamicSql(Expression text, List<Expression> arguments) {
  /** Parses what follows EXECUTE, up to {@code terminator}. */
  static DynamicSql parse(Compiler compiler, String terminator) {
    return new DynamicSql(
        compiler.parseExpression(terminator, "using"),
        compiler.scanner.accept("using") ? compiler.parseExpressions(terminator) : List.of());
  }

  /** Returns the statements of the string, with the values of the arguments. */
  List<Command> bindScript(Activation activation) {
    String sql = text.evaluateText(activation);
    if (sql == null) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null");
    }
    Object[] parameters = new Object[arguments.size()];
    List<DataType> types = new ArrayList<>(parameters.length);
    for (int index = 0; index < parameters.length; index++) {
      TypedValue argument = arguments.get(index).evaluate(activation);
      parameters[index] = argument.value();
      types.add(argument.value() instanceof RecordValue row ? row.type() : argument.type());
    }
    ExecutionContext context = activation.getContext();
    new PlanSize(context).addText(sql);
    try {
      return context.getEnvironment().statements().prepareScript(sql, types).stream()
          .map(statement -> new Command(statement, parameters, "SQL statement", sql, 0))
          .toList();
    } catch (SqlException e) {
      throw e.addStatementContext("SQL statement", sql, 0);
    }
  }

  /** Returns the only statement of the string. */
  Command bindQuery(Activation activation) {
    List<Command> commands = bindScript(activation);
    if (commands.size() != 1) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_DEFINITION, "cannot open multi-query plan as cursor");
    }
    return commands.getFirst();
  }
}
