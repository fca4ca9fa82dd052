package dev.quorate.sql.parser;

import dev.quorate.sql.ast.ColumnDefinition;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.DdlStatement.LikeOption;
import dev.quorate.sql.ast.DdlStatement.OnCommit;
import dev.quorate.sql.ast.DdlStatement.Persistence;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.PartitionClause;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.ast.TableConstraint;
import dev.quorate.sql.error.SqlException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Parses {@code CREATE}. */
final class CreateParser {
  /** Operator classes that order values as the default ones do under the C collation. */
  private static final Set<String> ORDERED_OPERATOR_CLASSES =
      Set.of(
          "text_pattern_ops",
          "varchar_pattern_ops",
          "bpchar_pattern_ops",
          "text_ops",
          "varchar_ops",
          "bpchar_ops",
          "int2_ops",
          "int4_ops",
          "int8_ops",
          "numeric_ops",
          "uuid_ops",
          "date_ops",
          "timestamp_ops",
          "timestamptz_ops",
          "bool_ops");

  private CreateParser() {}

  static DdlStatement parseCreate(TokenStream tokens) {
    tokens.expect("create");

    boolean orReplace = tokens.accept("or", "replace");
    if (tokens.isAt("trigger") || tokens.isAt("constraint", "trigger")) {
      return TriggerParser.parseCreate(tokens, orReplace);
    }
    if (!orReplace && tokens.accept("publication")) {
      return PublicationParser.parseCreate(tokens);
    }
    if (!orReplace && tokens.accept("subscription")) {
      return SubscriptionParser.parseCreate(tokens);
    }
    if (!orReplace && tokens.accept("policy")) {
      return PolicyParser.parseCreate(tokens);
    }

    Persistence persistence = parsePersistence(tokens);
    if (tokens.accept("unique")) {
      tokens.expect("index");
      return parseIndex(tokens, true);
    }
    boolean isUser = tokens.isAt("user");
    DdlStatement.ObjectKind kind = ObjectParser.parseKind(tokens, "CREATE");
    tokens.require(!orReplace || kind == DdlStatement.ObjectKind.VIEW || kind.isRoutine());
    if (persistence != Persistence.PERMANENT
        && kind != DdlStatement.ObjectKind.TABLE
        && kind != DdlStatement.ObjectKind.SEQUENCE) {
      throw tokens.createUnsupportedError("CREATE " + persistence + " " + kind);
    }
    return switch (kind) {
      case TABLE -> parseTable(tokens, persistence);
      case INDEX -> parseIndex(tokens, false);
      case VIEW -> parseView(tokens, orReplace);
      case MATERIALIZED_VIEW -> {
        if (!(parseTable(tokens, persistence) instanceof DdlStatement.CreateTableAs definition)) {
          throw tokens.createSyntaxError("a materialized view needs AS and a query");
        }
        yield new DdlStatement.CreateMaterializedView(definition);
      }
      case SEQUENCE -> {
        boolean ifNotExists = parseIfNotExists(tokens);
        yield new DdlStatement.CreateSequence(
            tokens.parseQualifiedName(),
            ifNotExists,
            persistence,
            OptionParser.parseSequenceOptions(tokens));
      }
      case EXTENSION -> ObjectParser.parseCreateExtension(tokens);
      case SCHEMA -> parseSchema(tokens);
      case TYPE -> TypeDdlParser.parseCreateType(tokens);
      case DOMAIN -> TypeDdlParser.parseCreateDomain(tokens);
      case ROLE -> RoleParser.parseCreateRole(tokens, isUser);
      case DATABASE -> DatabaseParser.parseCreate(tokens);
      case FUNCTION, PROCEDURE -> RoutineParser.parseCreate(tokens, kind, orReplace);
      case AGGREGATE -> RoutineParser.parseCreateAggregate(tokens, orReplace);
      case COLUMN, CONSTRAINT, ROUTINE -> throw tokens.createSyntaxError();
    };
  }

  /** Parses the target that follows the INTO of a SELECT. */
  static TokenStream.SelectTarget parseSelectTarget(TokenStream tokens) {
    Persistence persistence = parsePersistence(tokens);
    tokens.accept("table");
    return new TokenStream.SelectTarget(tokens.parseQualifiedName(), persistence);
  }

  static boolean parseIfNotExists(TokenStream tokens) {
    return tokens.accept("if", "not", "exists");
  }

  /** Parses a column, a function call or a parenthesized expression, with its ordering. */
  static SortKey parseIndexKey(TokenStream tokens) {
    return parseIndexKey(tokens, "btree", new ArrayList<>());
  }

  /** Also adds the operator class, or the empty string, to {@code operatorClasses}. */
  static SortKey parseIndexKey(TokenStream tokens, String method, List<String> operatorClasses) {
    tokens.require(tokens.isAt("(") || tokens.peek().isName() || tokens.peek(1).is("("));
    tokens.require(tokens.isAt("(") || tokens.peek(1).kind() != Token.Kind.STRING);
    Expr key =
        tokens.isAt("(")
            ? ExpressionParser.parseParenthesized(tokens)
            : PrimaryParser.parsePrimary(tokens);
    if (tokens.accept("collate")) {
      key = new Expr.Collate(key, tokens.parseQualifiedName(), key.position());
    }
    String className = "";
    if (tokens.peek().isName() && !tokens.isAt("nulls")) {
      QualifiedName operatorClass = tokens.parseQualifiedName();
      className = operatorClass.name();
      if (!isSupportedClass(method, className)) {
        throw operatorClass
            .position()
            .attachTo(SqlException.unsupported("operator class " + operatorClass));
      }
    }
    operatorClasses.add(className);
    return QueryParser.parseSortOrder(tokens, key);
  }

  private static boolean isSupportedClass(String method, String name) {
    return switch (method) {
      case "gin" ->
          name.matches("(jsonb|jsonb_path|array)_ops") || ORDERED_OPERATOR_CLASSES.contains(name);
      case "gist" -> name.matches("(range|multirange|inet|gist_[a-z0-9]+)_ops");
      case "brin" -> name.matches("[a-z0-9]+_(minmax|minmax_multi|inclusion|bloom)_ops");
      default -> ORDERED_OPERATOR_CLASSES.contains(name);
    };
  }

  /** Parses an optional {@code TABLESPACE}, which must be the default one. */
  static void parseTablespace(TokenStream tokens) {
    if (tokens.accept("tablespace") && !tokens.parseName().equals("pg_default")) {
      throw tokens.createUnsupportedError("TABLESPACE");
    }
  }

  static boolean parseNullsNotDistinct(TokenStream tokens) {
    return !tokens.accept("nulls", "distinct") && tokens.accept("nulls", "not", "distinct");
  }

  private static Persistence parsePersistence(TokenStream tokens) {
    if (tokens.accept("global")
        || tokens.accept("local")
        || tokens.isAt("temp")
        || tokens.isAt("temporary")) {
      tokens.expectEither("temp", "temporary");
      return Persistence.TEMPORARY;
    }
    return tokens.accept("unlogged") ? Persistence.UNLOGGED : Persistence.PERMANENT;
  }

  private static DdlStatement parseTable(TokenStream tokens, Persistence persistence) {
    boolean ifNotExists = parseIfNotExists(tokens);
    QualifiedName name = tokens.parseQualifiedName();
    QualifiedName parent = tokens.accept("partition", "of") ? tokens.parseQualifiedName() : null;
    tokens.refuse("of", "a typed table");
    boolean hasDefinitions =
        parent != null
            || (tokens.isAt("(")
                && !(tokens.peek(1).isName()
                    && (tokens.peek(2).is(",") || tokens.peek(2).is(")"))));
    if (!hasDefinitions) {
      List<String> columnNames = tokens.parseOptionalNameList();
      tokens.require(!tokens.isAt("partition"));
      OnCommit onCommit = parseTableOptions(tokens).onCommit();
      tokens.expect("as");
      tokens.refuse("execute", "CREATE TABLE AS EXECUTE");
      Query query = QueryParser.parseQuery(tokens);
      boolean withData = tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
      return new DdlStatement.CreateTableAs(
          name, ifNotExists, persistence, columnNames, onCommit, query, withData);
    }
    List<ColumnDefinition> columns = new ArrayList<>();
    List<DdlStatement.Like> likes = new ArrayList<>();
    List<TableConstraint> constraints = new ArrayList<>();
    if (tokens.accept("(") && !tokens.accept(")")) {
      do {
        if (parent == null && tokens.accept("like")) {
          likes.add(parseLike(tokens, columns.size()));
        } else if (ConstraintParser.isAtTableConstraint(tokens)) {
          constraints.add(ConstraintParser.parseTableConstraint(tokens));
        } else {
          columns.add(
              parent == null
                  ? ColumnParser.parseColumn(tokens)
                  : ColumnParser.parseOptions(tokens));
        }
      } while (tokens.accept(","));
      tokens.expect(")");
    }
    PartitionClause.Parent partition =
        parent == null
            ? null
            : new PartitionClause.Parent(parent, PartitionParser.parseBound(tokens));
    return new DdlStatement.CreateTable(
        name,
        ifNotExists,
        persistence,
        List.copyOf(columns),
        List.copyOf(likes),
        List.copyOf(constraints),
        parseTableOptions(tokens),
        partition);
  }

  private static DdlStatement.Like parseLike(TokenStream tokens, int precedingColumnCount) {
    QualifiedName source = tokens.parseQualifiedName();
    Set<LikeOption> options = EnumSet.noneOf(LikeOption.class);
    while (tokens.isAt("including") || tokens.isAt("excluding")) {
      boolean includes = tokens.expectEither("including", "excluding");
      List<LikeOption> named =
          tokens.accept("all")
              ? List.of(LikeOption.values())
              : List.of(tokens.expectKeywords(LikeOption.values()));
      named.forEach(includes ? options::add : options::remove);
    }
    return new DdlStatement.Like(source, List.copyOf(options), precedingColumnCount);
  }

  private static DdlStatement.TableOptions parseTableOptions(TokenStream tokens) {
    tokens.refuse("inherits", "table inheritance");
    PartitionClause.Key partitionKey = PartitionParser.parseKey(tokens);
    if (tokens.accept("using") && !tokens.parseName().equals("heap")) {
      throw tokens.createUnsupportedError("a table access method");
    }
    List<Option> options =
        tokens.accept("without", "oids") ? List.of() : OptionParser.parseWithOptions(tokens);
    if (options.stream().anyMatch(option -> option.name().equals("oids") && option.getBoolean())) {
      throw tokens.createUnsupportedError("a table with OIDs");
    }
    OnCommit onCommit =
        tokens.accept("on", "commit") ? tokens.expectKeywords(OnCommit.values()) : null;
    parseTablespace(tokens);
    return new DdlStatement.TableOptions(options, onCommit, partitionKey);
  }

  private static DdlStatement parseIndex(TokenStream tokens, boolean unique) {
    boolean concurrently = tokens.accept("concurrently");
    boolean ifNotExists = parseIfNotExists(tokens);
    String name = ifNotExists || !tokens.isAt("on") ? tokens.parseName() : null;
    tokens.expect("on");
    QualifiedName table = tokens.parseTableName();
    String method = tokens.accept("using") ? tokens.parseName() : "btree";
    List<String> operatorClasses = new ArrayList<>();
    List<SortKey> keys =
        tokens.parseParenthesizedList(() -> parseIndexKey(tokens, method, operatorClasses));
    List<String> included = tokens.accept("include") ? tokens.parseNameList() : List.of();
    boolean nullsNotDistinct = parseNullsNotDistinct(tokens);
    OptionParser.parseWithOptions(tokens);
    parseTablespace(tokens);
    return new DdlStatement.CreateIndex(
        name,
        ifNotExists,
        unique,
        concurrently,
        table,
        method,
        keys,
        List.copyOf(operatorClasses),
        included,
        nullsNotDistinct,
        ExpressionParser.parseClause(tokens, "where"));
  }

  private static DdlStatement parseView(TokenStream tokens, boolean orReplace) {
    QualifiedName name = tokens.parseQualifiedName();
    List<String> columnNames = tokens.parseOptionalNameList();
    List<Option> options = new ArrayList<>(OptionParser.parseWithOptions(tokens));
    tokens.expect("as");
    Query query = QueryParser.parseQuery(tokens);
    Position position = tokens.getPosition();
    if (tokens.accept("with")) {
      String scope = tokens.acceptEither("local", "cascaded") ? "local" : "cascaded";
      tokens.expect("check", "option");
      options.add(new Option("check_option", scope, List.of(), position));
    }
    return new DdlStatement.CreateView(name, orReplace, columnNames, options, query);
  }

  private static DdlStatement parseSchema(TokenStream tokens) {
    boolean ifNotExists = parseIfNotExists(tokens);
    String name = tokens.isAt("authorization") ? null : tokens.parseName();
    String owner = tokens.accept("authorization") ? RoleParser.parseRole(tokens) : null;
    if (tokens.isAt("create") || tokens.isAt("grant")) {
      throw tokens.createUnsupportedError("CREATE SCHEMA with schema elements");
    }

    return new DdlStatement.CreateSchema(
        name != null ? name : Objects.requireNonNull(owner), ifNotExists, owner);
  }
}
