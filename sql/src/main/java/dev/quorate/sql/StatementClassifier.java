package dev.quorate.sql;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.function.Volatility;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the {@link StatementKind} of a syntax tree. */
final class StatementClassifier {
  /** These volatile functions only generate a value. */
  private static final Set<String> GENERATOR_NAMES =
      Set.of("random", "gen_random_uuid", "uuid_generate_v4", "clock_timestamp");

  private final Set<String> writingFunctionNames;
  private final Set<String> impureFunctionNames;

  StatementClassifier(Set<String> writingFunctionNames, FunctionRegistry functions) {
    impureFunctionNames =
        functions.listDefinitions().stream()
            .filter(function -> function.volatility() == Volatility.VOLATILE)
            .map(function -> function.signature().name())
            .filter(name -> !GENERATOR_NAMES.contains(name))
            .collect(Collectors.toUnmodifiableSet());
    this.writingFunctionNames = Set.copyOf(writingFunctionNames);
  }

  StatementKind classify(Statement statement) {
    return switch (statement) {
      case TransactionStatement _ -> StatementKind.TRANSACTION_CONTROL;
      case SessionStatement _ when SettingCommands.findRestrictedSetting(statement) != null ->
          StatementKind.READ;
      case SessionStatement.Show show when SuperuserPlan.isNeededBy(show) -> StatementKind.READ;
      case SessionStatement.SetVariable _,
          SessionStatement.SetSessionCharacteristics _,
          SessionStatement.Reset _,
          SessionStatement.Show _ ->
          StatementKind.SETTING;
      case SessionStatement _ -> StatementKind.SESSION_CONTROL;
      case Query query -> isWriting(query) ? StatementKind.WRITE : StatementKind.READ;
      case DataStatement _, DdlStatement _ -> StatementKind.WRITE;
      case UtilityStatement.CopyTableTo _, UtilityStatement.SetConstraints _ -> StatementKind.READ;
      case UtilityStatement.CopyQueryTo copy -> classify(copy.query());
      case UtilityStatement.Explain explain ->
          classify(explain.statement()) == StatementKind.WRITE
              ? StatementKind.WRITE
              : StatementKind.READ;
      case UtilityStatement.LockTables lock
          when lock.level() == UtilityStatement.LockLevel.ACCESS_SHARE ->
          StatementKind.READ;
      case UtilityStatement _ -> StatementKind.WRITE;
    };
  }

  /** Returns whether {@code query} calls no function that may have, or observe, a side effect. */
  boolean isPure(Query query) {
    return Trees.findAll(query, Expr.FunctionCall.class).stream()
        .noneMatch(call -> impureFunctionNames.contains(call.name().name()));
  }

  private boolean isWriting(Query query) {
    for (Object node : Trees.findAll(query, Object.class)) {
      boolean isWriting =
          switch (node) {
            case Query.Locking _,
                DataStatement.Insert _,
                DataStatement.Update _,
                DataStatement.Delete _ ->
                true;
            case Expr.FunctionCall call -> writingFunctionNames.contains(call.name().name());
            default -> false;
          };
      if (isWriting) {
        return true;
      }
    }
    return false;
  }
}
