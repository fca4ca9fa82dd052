package dev.quorate.sql;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.builtin.Notifications;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.function.FunctionDefinition;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.parser.Keywords;
import dev.quorate.sql.runtime.RoutineInvoker;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the kind of a statement, and the effects that its syntax tree shows without a catalog. The
 * binder adds those of the objects that it names.
 */
final class StatementClassifier {
  private static final PlanEffects ROW_WRITE =
      PlanEffects.of(Effect.READS_RELATIONS, Effect.WRITES_ROWS);
  private static final PlanEffects STORED_ROW_WRITE = ROW_WRITE.with(Effect.LOCKS_STORED_ROWS);
  private static final PlanEffects BULK_WRITE = ROW_WRITE.with(Effect.PREVENTS_REPLAY);
  private static final PlanEffects SCHEMA_CHANGE = BULK_WRITE.with(Effect.CHANGES_SCHEMA);

  /** The effects that must not occur for a row which the client never fetches. */
  private static final PlanEffects ROW_EFFECTS =
      PlanEffects.of(
          Effect.CHANGES_SEQUENCE, Effect.TAKES_TRANSACTION_LOCK, Effect.CHANGES_SESSION_LOCKS);

  private static final Pattern SYSTEM_PREFIX = Pattern.compile("(?:pg|quorate|txid)_");

  /** The effects of all overloads of each built-in function. */
  private final Map<String, PlanEffects> effectsByFunctionName;

  /** Matches a call of a function with {@link Effect#PREVENTS_RETRY} in a procedural body. */
  private final Pattern unretryableCallPattern;

  StatementClassifier(FunctionRegistry functions) {
    effectsByFunctionName =
        functions.listDefinitions().stream()
            .collect(
                Collectors.toUnmodifiableMap(
                    function -> function.signature().name(),
                    FunctionDefinition::effects,
                    PlanEffects::union));
    unretryableCallPattern =
        Pattern.compile(
            effectsByFunctionName.entrySet().stream()
                .filter(entry -> entry.getValue().contains(Effect.PREVENTS_RETRY))
                .map(Map.Entry::getKey)
                .collect(Collectors.joining("|", "(?i)\\b(", ")\"?\\s*\\(")));
  }

  static StatementKind findKind(Statement statement, PlanEffects effects) {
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
      default -> effects.needsCoordinator() ? StatementKind.WRITE : StatementKind.READ;
    };
  }

  PlanEffects findEffects(Statement statement) {
    return switch (statement) {
      case TransactionStatement _, SessionStatement _, UtilityStatement.SetConstraints _ ->
          PlanEffects.NONE;
      case DataStatement data -> findDataEffects(data);
      case DdlStatement.CreateIndex index when index.concurrently() ->
          SCHEMA_CHANGE.with(Effect.COMMITS_IN_STEPS);
      case DdlStatement.Reindex reindex when reindex.concurrently() ->
          SCHEMA_CHANGE.with(Effect.COMMITS_IN_STEPS);
      case DdlStatement _ -> SCHEMA_CHANGE.union(findCallEffects(statement));
      case UtilityStatement.Listen _ ->
          PlanEffects.of(Effect.READS_RELATIONS, Effect.CHANGES_SETTINGS);
      case UtilityStatement.Notify _ -> Notifications.NOTIFY_EFFECTS;
      case UtilityStatement.Explain explain -> findEffects(explain.statement());
      case UtilityStatement.CopyTableTo _ ->
          PlanEffects.of(Effect.READS_RELATIONS, Effect.PREVENTS_REPLAY);
      case UtilityStatement.CopyQueryTo copy ->
          findDataEffects(copy.query()).with(Effect.PREVENTS_REPLAY);
      case UtilityStatement.LockTables lock ->
          lock.level() == UtilityStatement.LockLevel.ACCESS_SHARE
              ? PlanEffects.of(Effect.LOCKS_STORED_ROWS)
              : PlanEffects.of(Effect.LOCKS_STORED_ROWS, Effect.LOCKS_TABLES);
      // Otherwise no block would be retried after a failover. Any other call announces itself.
      case UtilityStatement.Do block ->
          unretryableCallPattern.matcher(block.body()).find()
              ? PlanEffects.UNANALYZED
              : PlanEffects.UNANALYZED.subtract(PlanEffects.of(Effect.PREVENTS_RETRY));
      case UtilityStatement.Call call ->
          RoutineInvoker.VOLATILE_EFFECTS.union(findCallEffects(call));
      case UtilityStatement _ -> BULK_WRITE.union(findCallEffects(statement));
    };
  }

  /** Locates the {@link #ROW_EFFECTS} of {@code statement}, given those that its binder found. */
  RowEffects findRowEffects(
      Statement statement, PlanEffects directEffects, PlanEffects indirectEffects) {
    if (indirectEffects.containsAny(ROW_EFFECTS)) {
      return RowEffects.ANYWHERE;
    }
    if (!directEffects.containsAny(ROW_EFFECTS)
        || !(statement instanceof Query query)
        || Trees.findAll(query, FromItem.class).isEmpty()) {
      return RowEffects.NONE;
    }
    return !directEffects.union(indirectEffects).contains(Effect.LOCKS_READ_ROWS)
            && query.body() instanceof Query.Select select
            && countRowEffectCalls(query) > 0
            && countRowEffectCalls(query) == countRowEffectCalls(select.items())
        ? RowEffects.IN_OUTPUTS
        : RowEffects.ANYWHERE;
  }

  Stream<String> streamUserFunctionNames(Statement statement) {
    return Trees.findAll(statement, Expr.FunctionCall.class).stream()
        .map(call -> call.name().name())
        .filter(name -> !effectsByFunctionName.containsKey(name));
  }

  /** Returns whether a client without a parser or a catalog can see a call of a user's function. */
  boolean callsEvidentUserFunction(Statement statement) {
    return Trees.findAll(statement, Expr.FunctionCall.class).stream()
        .filter(call -> !"pg_catalog".equals(call.name().schema()))
        .map(call -> call.name().name())
        .filter(name -> !effectsByFunctionName.containsKey(name))
        .anyMatch(name -> !Keywords.isKeyword(name) && !SYSTEM_PREFIX.matcher(name).lookingAt());
  }

  private long countRowEffectCalls(Object tree) {
    return streamCallEffects(tree).filter(ROW_EFFECTS::containsAny).count();
  }

  private PlanEffects findCallEffects(Object tree) {
    return streamCallEffects(tree).reduce(PlanEffects.NONE, PlanEffects::union);
  }

  private Stream<PlanEffects> streamCallEffects(Object tree) {
    return Trees.findAll(tree, Expr.FunctionCall.class).stream().map(this::getNodeEffects);
  }

  private PlanEffects findDataEffects(DataStatement statement) {
    PlanEffects effects = getNodeEffects(statement);
    List<Object> nodes = Trees.findAll(statement, Object.class);
    for (Object node : nodes.subList(1, nodes.size())) {
      effects = effects.union(getNodeEffects(node));
      if (node instanceof DataStatement && !(node instanceof Query)) {
        effects = effects.with(Effect.WRITES_UNCOUNTED_ROWS);
      }
    }
    return effects;
  }

  private PlanEffects getNodeEffects(Object node) {
    return switch (node) {
      case Expr.FunctionCall call ->
          effectsByFunctionName.getOrDefault(call.name().name(), PlanEffects.NONE);
      case FromItem.Relation _ -> PlanEffects.of(Effect.READS_RELATIONS);
      case Query.Locking _ -> PlanEffects.LOCKING_READ;
      case DataStatement.Insert _ -> ROW_WRITE;
      case DataStatement.Update _, DataStatement.Delete _, DataStatement.Merge _ ->
          STORED_ROW_WRITE;
      case DataStatement.OnConflict clause ->
          clause.assignments().isEmpty() || clause.where() != null
              ? STORED_ROW_WRITE.with(Effect.REVEALS_INSERT_CONFLICT)
              : STORED_ROW_WRITE;
      default -> PlanEffects.NONE;
    };
  }
}
