package dev.quorate.sql.parser;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.ast.TableConstraint;
import dev.quorate.sql.ast.TableConstraint.Deferral;
import dev.quorate.sql.ast.TableConstraint.ReferentialAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses check, key and foreign key constraints, on a table or on a column. */
final class ConstraintParser {
  private static final Set<String> FIRST_KEYWORDS =
      Set.of("constraint", "check", "unique", "primary", "foreign");

  private record Attributes(Deferral deferral, boolean notValid, boolean noInherit) {}

  private final TokenStream tokens;
  private final @Nullable String name;

  /** The column that the constraint is written on, or null for a table constraint. */
  private final @Nullable String column;

  private ConstraintParser(TokenStream tokens, @Nullable String name, @Nullable String column) {
    this.tokens = tokens;
    this.name = name;
    this.column = column;
  }

  static Deferral parseDeferral(TokenStream tokens) {
    Attributes attributes = new ConstraintParser(tokens, null, null).parseAttributes();
    if (attributes.notValid() || attributes.noInherit()) {
      throw tokens.createUnsupportedError("NOT VALID or NO INHERIT in ALTER CONSTRAINT");
    }
    return attributes.deferral();
  }

  static boolean isAtTableConstraint(TokenStream tokens) {
    return FIRST_KEYWORDS.contains(tokens.peek().getSyntax())
        || tokens.isAt("exclude", "(")
        || tokens.isAt("exclude", "using");
  }

  static TableConstraint parseTableConstraint(TokenStream tokens) {
    String name = tokens.accept("constraint") ? tokens.parseName() : null;
    ConstraintParser parser = new ConstraintParser(tokens, name, null);
    if (tokens.accept("exclude")) {
      return parser.parseExclusion();
    }
    if (tokens.accept("foreign")) {
      tokens.expect("key");
      return parser.parseReferences(tokens.parseNameList());
    }
    return tokens.isAt("check") ? parser.parseCheck() : parser.parseKey();
  }

  static TableConstraint parseColumnConstraint(
      TokenStream tokens, @Nullable String name, String column) {
    ConstraintParser parser = new ConstraintParser(tokens, name, column);
    if (tokens.isAt("references")) {
      return parser.parseReferences(List.of(column));
    }
    return tokens.isAt("check") ? parser.parseCheck() : parser.parseKey();
  }

  private TableConstraint parseCheck() {
    tokens.expect("check");
    Expr condition = ExpressionParser.parseParenthesized(tokens);
    Attributes attributes = parseAttributes();
    if (attributes.deferral() != Deferral.NOT_DEFERRABLE) {
      throw tokens.createUnsupportedError("a deferrable CHECK constraint");
    }
    return new TableConstraint.Check(
        name, condition, attributes.notValid(), attributes.noInherit());
  }

  private TableConstraint parseKey() {
    boolean primary = tokens.expectEither("primary", "unique");
    if (primary) {
      tokens.expect("key");
    }
    boolean nullsNotDistinct = !primary && CreateParser.parseNullsNotDistinct(tokens);
    List<String> columns = List.of();
    List<String> included = List.of();
    String existingIndex = null;
    if (column != null) {
      columns = List.of(column);
    } else if (tokens.accept("using", "index")) {
      existingIndex = tokens.parseName();
    } else {
      columns = tokens.parseNameList();
      included = tokens.accept("include") ? tokens.parseNameList() : List.of();
    }
    parseIndexStorage();
    Attributes attributes = parseAttributes();
    if (attributes.notValid()) {
      throw tokens.createUnsupportedError("NOT VALID for a unique or primary key");
    }
    return new TableConstraint.Key(
        name, primary, columns, included, nullsNotDistinct, existingIndex, attributes.deferral());
  }

  private TableConstraint parseExclusion() {
    String method = tokens.accept("using") ? tokens.parseName() : "btree";
    List<String> operatorClasses = new ArrayList<>();
    List<String> operators = new ArrayList<>();
    List<SortKey> keys =
        tokens.parseParenthesizedList(() -> {
          SortKey key = CreateParser.parseIndexKey(tokens, method, operatorClasses);
          tokens.expect("with");
          tokens.require(tokens.isAt(Token.Kind.OPERATOR));
          operators.add(tokens.next().text());
          return key;
        });
    List<String> included = tokens.accept("include") ? tokens.parseNameList() : List.of();
    parseIndexStorage();
    Expr where = tokens.accept("where") ? ExpressionParser.parseParenthesized(tokens) : null;
    Attributes attributes = parseAttributes();
    if (attributes.notValid()) {
      throw tokens.createUnsupportedError("NOT VALID for an exclusion constraint");
    }
    return new TableConstraint.Exclusion(
        name,
        new DdlStatement.CreateIndex(
            name,
            false,
            false,
            false,
            QualifiedName.of(""),
            method,
            keys,
            List.copyOf(operatorClasses),
            included,
            false,
            where),
        List.copyOf(operators),
        attributes.deferral());
  }

  private void parseIndexStorage() {
    OptionParser.parseWithOptions(tokens);
    if (tokens.accept("using", "index")) {
      tokens.require(tokens.isAt("tablespace"));
      CreateParser.parseTablespace(tokens);
    }
  }

  private TableConstraint parseReferences(List<String> columns) {
    tokens.expect("references");
    QualifiedName table = tokens.parseQualifiedName();
    List<String> referencedColumns = tokens.parseOptionalNameList();
    boolean matchFull = false;
    if (tokens.accept("match")) {
      tokens.refuse("partial", "MATCH PARTIAL");
      matchFull = tokens.expectEither("full", "simple");
    }
    ReferentialAction onUpdate = parseUpdateAction();
    ReferentialAction onDelete = parseAction("delete");
    List<String> onDeleteColumns =
        onDelete == ReferentialAction.SET_NULL || onDelete == ReferentialAction.SET_DEFAULT
            ? tokens.parseOptionalNameList()
            : List.of();
    if (onUpdate == null) {
      onUpdate = parseUpdateAction();
    }
    Attributes attributes = parseAttributes();
    return new TableConstraint.ForeignKey(
        name,
        columns,
        table,
        referencedColumns,
        matchFull,
        Objects.requireNonNullElse(onDelete, ReferentialAction.NO_ACTION),
        onDeleteColumns,
        Objects.requireNonNullElse(onUpdate, ReferentialAction.NO_ACTION),
        attributes.deferral(),
        attributes.notValid());
  }

  private @Nullable ReferentialAction parseAction(String event) {
    return tokens.accept("on", event) ? tokens.expectKeywords(ReferentialAction.values()) : null;
  }

  private @Nullable ReferentialAction parseUpdateAction() {
    ReferentialAction action = parseAction("update");
    if (action != null) {
      tokens.refuse("(", "an ON UPDATE action with a column list");
    }
    return action;
  }

  private Attributes parseAttributes() {
    boolean deferrable = false;
    boolean notDeferrable = false;
    boolean initiallyDeferred = false;
    boolean notValid = false;
    boolean noInherit = false;
    while (true) {
      if (tokens.accept("deferrable")) {
        deferrable = true;
      } else if (tokens.accept("not", "deferrable")) {
        notDeferrable = true;
      } else if (tokens.accept("initially")) {
        initiallyDeferred = tokens.expectEither("deferred", "immediate");
      } else if (column == null && tokens.accept("not", "valid")) {
        notValid = true;
      } else if (tokens.accept("no", "inherit")) {
        noInherit = true;
      } else {
        break;
      }
    }
    if (notDeferrable && (deferrable || initiallyDeferred)) {
      throw tokens.createSyntaxError("conflicting constraint properties");
    }
    Deferral deferral = deferrable ? Deferral.INITIALLY_IMMEDIATE : Deferral.NOT_DEFERRABLE;
    return new Attributes(
        initiallyDeferred ? Deferral.INITIALLY_DEFERRED : deferral, notValid, noInherit);
  }
}
