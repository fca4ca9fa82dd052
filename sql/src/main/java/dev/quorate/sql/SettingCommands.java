package dev.quorate.sql;

import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.SettingDefinition;
import dev.quorate.sql.settings.SettingDefinitions;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** SET, RESET and SHOW. */
final class SettingCommands {
  private SettingCommands() {}

  /** Returns the setting that {@code statement} changes, if only the catalog can authorize that. */
  static @Nullable String findRestrictedSetting(Statement statement) {
    return switch (statement) {
      case SessionStatement.SetVariable(String name, List<String> values, _)
          when SettingDefinitions.needsSuperuser(name)
              || SettingDefinitions.needsVersionCheck(name, values)
              || (isRoleSetting(name) && !values.isEmpty()) ->
          name;
      case SessionStatement.Reset(String name)
          when name != null && SettingDefinitions.needsSuperuser(name) ->
          name;
      default -> null;
    };
  }

  /** Throws 42501 if {@code statement} resets a role where {@code context} may not set one. */
  static void checkNestedReset(Statement statement, ExecutionContext context) {
    String name =
        switch (statement) {
          case SessionStatement.SetVariable set -> set.name();
          case SessionStatement.Reset reset -> reset.name();
          default -> null;
        };
    if (name != null) {
      context.getSecurity().requireSettable(name);
    }
  }

  private static boolean isRoleSetting(String name) {
    return name.equalsIgnoreCase("role") || name.equalsIgnoreCase("session_authorization");
  }

  /**
   * Plans a {@code statement} that has a {@linkplain #findRestrictedSetting restricted setting}.
   */
  static StatementPlan planRestrictedChange(Statement statement) {
    String name = Objects.requireNonNull(findRestrictedSetting(statement));
    return (execution, sink) -> {
      execution.getSecurity().requireSettable(name);
      CommandResult result = execute(statement, execution.getSession(), sink);
      execution.getSession().getSettings().requireSupported(execution.getCatalog());
      execution.getSecurity().applyRoleSettings();
      return result;
    };
  }

  static @Nullable List<ResultColumn> getColumns(Statement statement) {
    if (!(statement instanceof SessionStatement.Show show)) {
      return null;
    }
    if (show.name() == null) {
      return Stream.of("name", "setting", "description")
          .map(name -> ResultColumn.of(name, Types.TEXT))
          .toList();
    }
    SettingDefinition definition = SettingDefinitions.find(show.name());
    return List.of(
        ResultColumn.of(definition == null ? show.name() : definition.name(), Types.TEXT));
  }

  static TransactionStatement.@Nullable Modes findTransactionModes(
      Statement statement, SessionSettings settings) {
    if (!(statement instanceof SessionStatement.SetVariable set) || set.values().isEmpty()) {
      return null;
    }
    return switch (set.name().toLowerCase(Locale.ROOT)) {
      case "transaction_isolation" ->
          new TransactionStatement.Modes(
              TransactionStatement.IsolationLevel.valueOf(
                  normalizeMode(set, settings).replace(' ', '_').toUpperCase(Locale.ROOT)),
              null,
              null);
      case "transaction_read_only" ->
          new TransactionStatement.Modes(null, normalizeMode(set, settings).equals("on"), null);
      case "transaction_deferrable" ->
          new TransactionStatement.Modes(null, null, normalizeMode(set, settings).equals("on"));
      default -> null;
    };
  }

  /** A mode accepts the values of its default's setting. */
  private static String normalizeMode(SessionStatement.SetVariable set, SessionSettings settings) {
    String defaultName = "default_" + set.name().toLowerCase(Locale.ROOT);
    return settings
        .set(defaultName, Settings.joinValues(set.name(), set.values()), true)
        .current()
        .get(defaultName);
  }

  static CommandResult execute(Statement statement, SessionState session, ResultSink sink) {
    SessionSettings settings = session.getSessionSettings();
    switch (statement) {
      case SessionStatement.SetVariable set -> {
        if (set.local() && !session.isInTransactionBlock()) {
          sink.addNotice(
              new Notice(
                  Notice.Severity.WARNING,
                  SqlState.NO_ACTIVE_SQL_TRANSACTION,
                  "SET LOCAL can only be used in transaction blocks"));
        }
        session.setSessionSettings(
            settings.set(set.name(), Settings.joinValues(set.name(), set.values()), set.local()));
        return CommandResult.of("SET");
      }
      case SessionStatement.SetSessionCharacteristics set -> {
        session.setSessionSettings(applyDefaultModes(settings, set.modes()));
        return CommandResult.of("SET");
      }
      case SessionStatement.Reset reset -> {
        session.setSessionSettings(
            reset.name() == null ? settings.resetAll() : settings.set(reset.name(), null, false));
        return CommandResult.of("RESET");
      }
      case SessionStatement.Show show -> {
        List<Object[]> rows = getRows(show, session);
        sink.startRows(Objects.requireNonNull(getColumns(show)), session);
        rows.forEach(sink::addRow);
        return CommandResult.of("SHOW");
      }
      default -> throw new IllegalArgumentException("not a setting statement: " + statement);
    }
  }

  private static List<Object[]> getRows(SessionStatement.Show show, SessionState session) {
    if (show.name() == null) {
      return SettingDefinitions.listAll().stream()
          .map(definition ->
              new Object[] {definition.name(), session.findSetting(definition.name()), ""})
          .toList();
    }
    String value = session.findSetting(show.name());
    if (value == null) {
      throw Settings.createUnknownNameError(show.name());
    }
    return List.<Object[]>of(new Object[] {value});
  }

  private static SessionSettings applyDefaultModes(
      SessionSettings settings, TransactionStatement.Modes modes) {
    SessionSettings result = settings;
    if (modes.isolation() != null) {
      result =
          result.set(
              "default_transaction_isolation",
              modes.isolation().name().replace('_', ' ').toLowerCase(Locale.ROOT),
              false);
    }
    if (modes.readOnly() != null) {
      result = result.set("default_transaction_read_only", modes.readOnly().toString(), false);
    }
    if (modes.deferrable() != null) {
      result = result.set("default_transaction_deferrable", modes.deferrable().toString(), false);
    }
    return result;
  }
}
