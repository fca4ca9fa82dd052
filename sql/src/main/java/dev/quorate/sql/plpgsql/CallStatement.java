package dev.quorate.sql.plpgsql;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.routine.CallPlan;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** CALL, which assigns the outputs of the procedure to the variables that are its arguments. */
final class CallStatement implements Action {
  private final SqlFragment sql;

  /** For each argument, its variable or field, or null for any other expression. */
  private final List<@Nullable Target> argumentTargets = new ArrayList<>();

  CallStatement(Compiler compiler) {
    sql = compiler.createStatement(compiler.scanner.readSql("statement", ";"));
    if (sql.findSyntaxTree() instanceof UtilityStatement.Call statement) {
      for (Expr argument : statement.call().arguments()) {
        Expr value = argument instanceof Expr.NamedArgument named ? named.value() : argument;
        Namespace.Reference reference =
            switch (value) {
              case Expr.ColumnRef column -> compiler.namespace.find(column.names());
              case Expr.Parameter parameter ->
                  compiler.namespace.find(List.of("$" + parameter.number()));
              default -> null;
            };
        argumentTargets.add(reference == null ? null : Target.of(reference, List.of()));
      }
    }
  }

  @Override
  public @Nullable Jump execute(Activation activation) {
    Command command = sql.bind(activation);
    List<Target> targets = findOutputTargets(activation, command);
    FirstRowSink sink = new FirstRowSink(activation, command, FirstRowSink.NO_LIMIT);
    activation.execute(command, sink);
    for (int index = 0; index < targets.size(); index++) {
      DataType type = Objects.requireNonNull(sink.getColumns()).get(index).type();
      targets.get(index).assign(activation, new TypedValue(sink.getFirstRow()[index], type));
    }
    return null;
  }

  private List<Target> findOutputTargets(Activation activation, Command command) {
    CallPlan plan;
    try {
      plan = (CallPlan) command.statement().getPlan(activation.getContext());
    } catch (SqlException e) {
      throw command.addContext(e);
    }
    List<RoutineDefinition.Parameter> parameters = plan.getProcedure().parameters();
    List<Target> targets = new ArrayList<>();
    for (int position = 0; position < parameters.size(); position++) {
      RoutineDefinition.Parameter parameter = parameters.get(position);
      if (parameter.mode().isOutput()) {
        int index = plan.getArgumentPositions().indexOf(position);
        Target target = index < 0 ? null : argumentTargets.get(index);
        if (target == null) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "procedure parameter %s is an output parameter but corresponding argument is not writable"
                  .formatted(
                      parameter.name().isEmpty() ? position + 1 : '"' + parameter.name() + '"'));
        }
        Target.requireAssignable(target.variable);
        targets.add(target);
      }
    }
    return targets;
  }
}
