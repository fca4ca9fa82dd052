package dev.quorate.sql.parser;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.TableConstraint;
import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.ast.TriggerStatement.Enablement;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.ast.TriggerStatement.TransitionNames;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the statements about triggers. */
final class TriggerParser {
  private TriggerParser() {}

  /** Parses what follows {@code CREATE [OR REPLACE]}. */
  static DdlStatement parseCreate(TokenStream tokens, boolean orReplace) {
    boolean isConstraint = tokens.accept("constraint");
    if (isConstraint && orReplace) {
      throw tokens.createUnsupportedError("CREATE OR REPLACE CONSTRAINT TRIGGER");
    }
    tokens.expect("trigger");
    String name = tokens.parseName();
    tokens.require(!isConstraint || tokens.isAt("after"));
    TriggerStatement.Timing timing = tokens.expectKeywords(TriggerStatement.Timing.values());
    Set<Event> events = EnumSet.noneOf(Event.class);
    List<String> updateColumns = List.of();
    do {
      Event event = tokens.expectKeywords(Event.values());
      if (!events.add(event)) {
        throw tokens.createSyntaxError("duplicate trigger events specified");
      }
      if (event == Event.UPDATE && tokens.accept("of")) {
        updateColumns = tokens.parseList(tokens::parseName);
      }
    } while (tokens.accept("or"));
    tokens.expect("on");
    QualifiedName relation = tokens.parseQualifiedName();
    QualifiedName referencedTable =
        isConstraint && tokens.accept("from") ? tokens.parseQualifiedName() : null;
    TableConstraint.Deferral deferral =
        isConstraint ? ConstraintParser.parseDeferral(tokens) : null;
    TransitionNames transitionNames =
        !isConstraint && tokens.accept("referencing")
            ? parseTransitionNames(tokens)
            : new TransitionNames(null, null);
    boolean isForEachRow = false;
    if (tokens.accept("for")) {
      tokens.accept("each");
      isForEachRow = tokens.expectEither("row", "statement");
    }
    tokens.require(isForEachRow || !isConstraint);
    Expr condition = tokens.accept("when") ? ExpressionParser.parseParenthesized(tokens) : null;
    tokens.expect("execute");
    tokens.expectEither("function", "procedure");
    QualifiedName function = RoutineParser.parseName(tokens);
    List<String> arguments =
        tokens.parseParenthesized(
            () -> tokens.isAt(")") ? List.of() : tokens.parseList(() -> parseArgument(tokens)));
    return new TriggerStatement.Create(
        name,
        orReplace,
        timing,
        List.copyOf(events),
        updateColumns,
        relation,
        referencedTable,
        deferral,
        transitionNames,
        isForEachRow,
        condition,
        function,
        arguments);
  }

  private static String parseArgument(TokenStream tokens) {
    tokens.require(
        tokens.peek().isNumber() || tokens.peek().isLabel() || tokens.isAt(Token.Kind.STRING));
    return tokens.next().text();
  }

  private static TransitionNames parseTransitionNames(TokenStream tokens) {
    String[] names = new String[2];
    do {
      int index = tokens.expectEither("old", "new") ? 0 : 1;
      tokens.refuse("row", "ROW variable naming in the REFERENCING clause");
      tokens.expect("table");
      tokens.accept("as");
      if (names[index] != null) {
        throw new SqlException(
            SqlState.INVALID_OBJECT_DEFINITION,
            (index == 0 ? "OLD" : "NEW") + " TABLE cannot be specified multiple times");
      }
      names[index] = tokens.parseName();
    } while (tokens.isAt("old") || tokens.isAt("new"));
    return new TransitionNames(names[0], names[1]);
  }

  /** Parses what follows {@code ALTER TRIGGER}. */
  static DdlStatement parseAlter(TokenStream tokens) {
    String name = tokens.parseName();
    QualifiedName relation = parseRelation(tokens);
    tokens.refuse("depends", "DEPENDS ON EXTENSION");
    tokens.expect("rename", "to");
    return new TriggerStatement.Rename(name, relation, tokens.parseName());
  }

  /** Parses what follows {@code DROP TRIGGER}. Nothing depends on a trigger. */
  static DdlStatement parseDrop(TokenStream tokens) {
    boolean ifExists = tokens.accept("if", "exists");
    DdlStatement drop =
        new TriggerStatement.Drop(tokens.parseName(), parseRelation(tokens), ifExists);
    ObjectParser.parseCascade(tokens);
    return drop;
  }

  /** Parses what follows {@code COMMENT ON TRIGGER}. */
  static DdlStatement parseComment(TokenStream tokens) {
    String name = tokens.parseName();
    QualifiedName relation = parseRelation(tokens);
    tokens.expect("is");
    return new TriggerStatement.Comment(
        name, relation, tokens.accept("null") ? null : tokens.parseString());
  }

  private static QualifiedName parseRelation(TokenStream tokens) {
    tokens.expect("on");
    return tokens.parseQualifiedName();
  }

  /** Parses ENABLE or DISABLE TRIGGER in ALTER TABLE, or returns null if another action follows. */
  static @Nullable AlterAction acceptEnablement(TokenStream tokens) {
    Enablement enablement;
    if (tokens.accept("disable", "trigger")) {
      enablement = Enablement.DISABLED;
    } else if (tokens.accept("enable", "trigger")) {
      enablement = Enablement.ORIGIN;
    } else if (tokens.isAt("enable")
        && tokens.peek(2).is("trigger")
        && !tokens.peek(1).is("rule")) {
      tokens.next();
      enablement =
          tokens.expectEither("always", "replica") ? Enablement.ALWAYS : Enablement.REPLICA;
      tokens.next();
      return new AlterAction.EnableTrigger(tokens.parseName(), false, enablement);
    } else {
      return null;
    }
    boolean isAll = tokens.accept("all");
    return new AlterAction.EnableTrigger(
        isAll || tokens.accept("user") ? null : tokens.parseName(), isAll, enablement);
  }
}
