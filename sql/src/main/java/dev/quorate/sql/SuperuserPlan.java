package dev.quorate.sql;

import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.sql.type.Types;
import java.util.List;

/** {@code SHOW is_superuser}. Unlike other settings, its value comes from the catalog. */
final class SuperuserPlan implements StatementPlan {
  private static final String SETTING_NAME = "is_superuser";
  private static final List<ResultColumn> COLUMNS =
      List.of(ResultColumn.of(SETTING_NAME, Types.TEXT));

  static boolean isNeededBy(SessionStatement.Show show) {
    return SETTING_NAME.equalsIgnoreCase(show.name());
  }

  @Override
  public List<ResultColumn> getColumns() {
    return COLUMNS;
  }

  @Override
  public CommandResult execute(ExecutionContext context, ResultSink sink) {
    sink.startRows(COLUMNS, context.getSession());
    sink.addRow(new Object[] {context.getCurrentRole().superuser() ? "on" : "off"});
    return CommandResult.of("SHOW");
  }
}
