package dev.quorate.sql.parser;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.DatabaseStatement;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.SequenceOption;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.error.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses {@code ALTER}. */
final class AlterParser {
  /** The first keywords of the actions that PostgreSQL has and this grammar does not. */
  private static final Set<String> UNSUPPORTED_ACTIONS =
      Set.of(
          "add",
          "alter",
          "cluster",
          "depends",
          "disable",
          "drop",
          "enable",
          "inherit",
          "no",
          "not",
          "of",
          "options",
          "refresh",
          "replica",
          "reset",
          "set",
          "with",
          "connection");

  private AlterParser() {}

  static DdlStatement parseAlter(TokenStream tokens) {
    tokens.expect("alter");
    if (tokens.accept("trigger")) {
      return TriggerParser.parseAlter(tokens);
    }
    if (tokens.accept("publication")) {
      return PublicationParser.parseAlter(tokens);
    }
    if (tokens.accept("policy")) {
      return PolicyParser.parseAlter(tokens);
    }
    if (tokens.accept("default", "privileges")) {
      return RoleParser.parseDefaultPrivileges(tokens);
    }
    if (tokens.accept("subscription")) {
      return SubscriptionParser.parseAlter(tokens);
    }
    tokens.refuse("extension", "ALTER EXTENSION");
    ObjectKind kind = ObjectParser.parseKind(tokens, "ALTER");
    if (kind.isRoutine()) {
      return RoutineParser.parseAlter(tokens, kind);
    }
    if (kind == ObjectKind.ROLE && tokens.accept("all")) {
      return SettingParser.parseRoleSettings(tokens, null);
    }
    boolean ifExists = tokens.accept("if", "exists");
    QualifiedName name =
        kind == ObjectKind.TABLE
            ? tokens.parseTableName()
            : ObjectParser.parseObjectName(tokens, kind);
    if (kind == ObjectKind.ROLE && !tokens.isAt("rename")) {
      if (tokens.isAt("set") || tokens.isAt("reset") || tokens.isAt("in", "database")) {
        return SettingParser.parseRoleSettings(tokens, name.name());
      }
      if (tokens.isAt("add", "user") || tokens.isAt("drop", "user")) {
        return RoleParser.parseGroupMembers(tokens, name.name());
      }
      return new DdlStatement.AlterRole(name.name(), RoleParser.parseOptions(tokens, false));
    }
    if (kind == ObjectKind.DATABASE
        && (tokens.isAt("set") || tokens.isAt("reset"))
        && !tokens.isAt("set", "tablespace")) {
      return SettingParser.parseStoredSetting(tokens, kind, null, name.name());
    }
    if (kind == ObjectKind.DATABASE && !tokens.isAt("rename") && !tokens.isAt("owner", "to")) {
      tokens.refuse("set", "ALTER DATABASE SET TABLESPACE");
      tokens.refuse("refresh", "ALTER DATABASE REFRESH COLLATION VERSION");
      return new DatabaseStatement.SetOptions(name.name(), DatabaseParser.parseOptions(tokens));
    }
    List<AlterAction> actions;
    if (tokens.accept("rename")) {
      actions = List.of(parseRename(tokens, kind));
    } else if (tokens.accept("set", "schema")) {
      actions = List.of(new AlterAction.SetSchema(tokens.parseName()));
    } else if (kind == ObjectKind.INDEX && tokens.accept("attach", "partition")) {
      actions = List.of(new AlterAction.AttachIndex(tokens.parseQualifiedName()));
    } else if (kind == ObjectKind.TABLE && (tokens.isAt("attach") || tokens.isAt("detach"))) {
      actions = List.of(PartitionParser.parseAction(tokens));
    } else if (kind == ObjectKind.TABLE
        || kind == ObjectKind.MATERIALIZED_VIEW
        || (kind == ObjectKind.VIEW && tokens.isAt("alter"))) {
      actions = tokens.parseList(() -> parseTableAction(tokens));
    } else if (kind == ObjectKind.TYPE && tokens.peek(1).is("attribute")) {
      actions = tokens.parseList(() -> TypeDdlParser.parseAttributeAction(tokens));
    } else if (kind == ObjectKind.DOMAIN && !tokens.isAt("owner")) {
      actions = List.of(TypeDdlParser.parseDomainAction(tokens));
    } else {
      actions = List.of(parseOtherAction(tokens, kind));
    }
    return new DdlStatement.Alter(kind, name, ifExists, actions);
  }

  private static AlterAction parseRename(TokenStream tokens, ObjectKind kind) {
    if (tokens.accept("to")) {
      return new AlterAction.RenameTo(tokens.parseName());
    }
    if (kind == ObjectKind.TYPE && !tokens.accept("attribute")) {
      tokens.expect("value");
      String label = tokens.parseString();
      tokens.expect("to");
      return new AlterAction.RenameEnumValue(label, tokens.parseString());
    }
    tokens.require(
        kind == ObjectKind.TABLE
            || kind == ObjectKind.VIEW
            || kind == ObjectKind.MATERIALIZED_VIEW
            || kind == ObjectKind.TYPE
            || (kind == ObjectKind.DOMAIN && tokens.isAt("constraint")));
    boolean isConstraint = tokens.acceptEither("constraint", "column");
    String name = tokens.parseName();
    tokens.expect("to");
    String newName = tokens.parseName();
    if (kind == ObjectKind.TYPE) {
      ObjectParser.parseCascade(tokens);
    }
    return isConstraint
        ? new AlterAction.RenameConstraint(name, newName)
        : new AlterAction.RenameColumn(name, newName);
  }

  private static AlterAction parseOtherAction(TokenStream tokens, ObjectKind kind) {
    if (tokens.accept("owner", "to")) {
      return new AlterAction.SetOwner(RoleParser.parseRole(tokens));
    }
    if (kind == ObjectKind.SEQUENCE && !tokens.isAt("set") && !tokens.isAtStatementEnd()) {
      return new AlterAction.SetSequenceOptions(OptionParser.parseSequenceOptions(tokens));
    }
    if (kind == ObjectKind.TYPE && tokens.accept("add", "value")) {
      boolean ifNotExists = CreateParser.parseIfNotExists(tokens);
      String label = tokens.parseString();
      boolean before = tokens.accept("before");
      return new AlterAction.AddEnumValue(
          label,
          ifNotExists,
          before || tokens.accept("after") ? tokens.parseString() : null,
          before);
    }
    if ((kind == ObjectKind.TABLE || kind == ObjectKind.INDEX || kind == ObjectKind.VIEW)
        && (tokens.isAt("set", "(") || tokens.isAt("reset", "("))) {
      boolean reset = tokens.next().is("reset");
      return new AlterAction.SetStorageOptions(OptionParser.parseStorageOptions(tokens), reset);
    }
    throw createActionError(tokens, "ALTER " + kind);
  }

  private static AlterAction parseTableAction(TokenStream tokens) {
    if (tokens.accept("add")) {
      if (ConstraintParser.isAtTableConstraint(tokens)) {
        return new AlterAction.AddConstraint(ConstraintParser.parseTableConstraint(tokens));
      }
      tokens.accept("column");
      boolean ifNotExists = CreateParser.parseIfNotExists(tokens);
      return new AlterAction.AddColumn(ColumnParser.parseColumn(tokens), ifNotExists);
    }
    if (tokens.accept("drop")) {
      boolean isConstraint = tokens.acceptEither("constraint", "column");
      boolean ifExists = tokens.accept("if", "exists");
      String name = tokens.parseName();
      boolean cascade = ObjectParser.parseCascade(tokens);
      return isConstraint
          ? new AlterAction.DropConstraint(name, ifExists, cascade)
          : new AlterAction.DropColumn(name, ifExists, cascade);
    }
    if (tokens.accept("replica", "identity")) {
      return PublicationParser.parseReplicaIdentity(tokens);
    }
    AlterAction enablement = TriggerParser.acceptEnablement(tokens);
    if (enablement != null) {
      return enablement;
    }
    if (tokens.isAt("enable", "row") || tokens.isAt("disable", "row")) {
      boolean enabled = tokens.expectEither("enable", "disable");
      tokens.expect("row", "level", "security");
      return new AlterAction.EnableRowSecurity(enabled);
    }
    if (tokens.isAt("force") || tokens.isAt("no", "force")) {
      boolean forced = !tokens.accept("no");
      tokens.expect("force", "row", "level", "security");
      return new AlterAction.ForceRowSecurity(forced);
    }
    if (tokens.accept("validate", "constraint")) {
      return new AlterAction.ValidateConstraint(tokens.parseName());
    }
    if (tokens.accept("alter")) {
      if (tokens.accept("constraint")) {
        return new AlterAction.AlterConstraint(
            tokens.parseName(), ConstraintParser.parseDeferral(tokens));
      }
      tokens.accept("column");
      return parseColumnAction(tokens, tokens.parseName());
    }
    if (tokens.isAt("set", "logged") || tokens.isAt("set", "unlogged")) {
      tokens.next();
      return new AlterAction.SetUnlogged(tokens.next().is("unlogged"));
    }
    boolean isExclusive = !tokens.isAt("cluster") && !tokens.peek(2).is("cluster");
    return acceptTableTuning(tokens)
        ? new AlterAction.Tune(null, isExclusive)
        : parseOtherAction(tokens, ObjectKind.TABLE);
  }

  private static boolean acceptTableTuning(TokenStream tokens) {
    if (tokens.accept("cluster", "on")) {
      tokens.parseName();

    } else if (tokens.accept("set", "without")) {
      tokens.expectEither("cluster", "oids");
    } else {
      return false;
    }
    return true;
  }

  private static boolean acceptColumnTuning(TokenStream tokens) {
    if (tokens.accept("set", "statistics")) {
      tokens.parseSignedLong();
    } else if (tokens.accept("set", "storage") || tokens.accept("set", "compression")) {
      tokens.parseLabel();
    } else if (tokens.isAt("set", "(") || tokens.isAt("reset", "(")) {
      tokens.next();
      OptionParser.parseStorageOptions(tokens);
    } else {
      return false;
    }
    return true;
  }

  private static AlterAction parseColumnAction(TokenStream tokens, String column) {
    if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
      TypeName type = TypeParser.parseType(tokens);
      QualifiedName collation = tokens.accept("collate") ? tokens.parseQualifiedName() : null;
      return new AlterAction.SetColumnType(
          column, type, collation, ExpressionParser.parseClause(tokens, "using"));
    }
    if (tokens.accept("set", "default")) {
      return new AlterAction.SetDefault(column, ExpressionParser.parseExpression(tokens));
    }
    if (tokens.accept("drop", "default")) {
      return new AlterAction.SetDefault(column, null);
    }
    if (tokens.accept("set", "not", "null")) {
      return new AlterAction.SetNotNull(column, true);
    }
    if (tokens.accept("drop", "not", "null")) {
      return new AlterAction.SetNotNull(column, false);
    }
    if (tokens.accept("add", "generated")) {
      return new AlterAction.AddIdentity(column, ColumnParser.parseIdentity(tokens));
    }
    if (tokens.accept("drop", "identity")) {
      return new AlterAction.DropIdentity(column, tokens.accept("if", "exists"));
    }
    if (tokens.accept("drop", "expression")) {
      return new AlterAction.DropExpression(column, tokens.accept("if", "exists"));
    }
    boolean isExclusive = tokens.isAt("set", "storage") || tokens.isAt("set", "compression");
    if (acceptColumnTuning(tokens)) {
      return new AlterAction.Tune(column, isExclusive);
    }
    if (tokens.isAt("restart") || tokens.isAt("set")) {
      return parseIdentityChanges(tokens, column);
    }
    throw createActionError(tokens, "ALTER COLUMN");
  }

  private static AlterAction parseIdentityChanges(TokenStream tokens, String column) {
    Boolean always = null;
    List<SequenceOption> options = new ArrayList<>();
    while (tokens.isAt("restart") || tokens.accept("set")) {
      if (tokens.accept("generated")) {
        always = ColumnParser.parseAlways(tokens);
      } else {
        options.add(OptionParser.parseSequenceOption(tokens));
      }
    }
    return new AlterAction.SetIdentity(column, always, List.copyOf(options));
  }

  private static SqlException createActionError(TokenStream tokens, String command) {
    String keyword = tokens.peek().getSyntax();
    if (!UNSUPPORTED_ACTIONS.contains(keyword)) {
      return tokens.createSyntaxError();
    }
    String action =
        tokens.peek(1).kind() == Token.Kind.WORD ? keyword + " " + tokens.peek(1).text() : keyword;
    return tokens.createUnsupportedError(command + " ... " + action.toUpperCase(Locale.ROOT));
  }
}
