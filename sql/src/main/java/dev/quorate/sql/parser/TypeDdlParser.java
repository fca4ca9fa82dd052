package dev.quorate.sql.parser;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.ColumnDefinition;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.TableConstraint;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.type.Collation;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the definitions and alterations of types and domains. */
final class TypeDdlParser {
  /** The column to which the actions of a domain apply. */
  private static final String VALUE = "value";

  private TypeDdlParser() {}

  static DdlStatement parseCreateType(TokenStream tokens) {
    QualifiedName name = tokens.parseQualifiedName();
    if (tokens.accept("as", "enum")) {
      return new DdlStatement.CreateEnum(name, parseOptionalList(tokens, tokens::parseString));
    }
    if (tokens.accept("as", "range")) {
      return parseRange(tokens, name);
    }
    if (!tokens.isAt("as", "(")) {
      throw tokens.createUnsupportedError("CREATE TYPE for a base or shell type");
    }
    tokens.expect("as");
    return new DdlStatement.CreateComposite(
        name, parseOptionalList(tokens, () -> parseAttribute(tokens)));
  }

  /** All collations have one order, so the option {@code collation} has no effect. */
  private static DdlStatement parseRange(TokenStream tokens, QualifiedName name) {
    TypeName subtype = null;
    QualifiedName multirangeName = null;
    QualifiedName differenceFunction = null;
    tokens.expect("(");
    do {
      String option = tokens.parseLabel();
      tokens.expect("=");
      switch (option) {
        case "subtype" -> subtype = TypeParser.parseType(tokens);
        case "multirange_type_name" -> multirangeName = TypeParser.parseType(tokens).name();
        case "subtype_diff" -> differenceFunction = tokens.parseQualifiedName();
        case "collation" -> Collation.resolve(tokens.parseQualifiedName().name());
        case "canonical", "subtype_opclass" ->
            throw tokens.createUnsupportedError("the range option " + option);
        default ->
            throw tokens.createSyntaxError("type attribute \"" + option + "\" not recognized");
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    if (subtype == null) {
      throw tokens.createSyntaxError("type attribute \"subtype\" is required");
    }
    return new DdlStatement.CreateRange(name, subtype, multirangeName, differenceFunction);
  }

  static DdlStatement parseCreateDomain(TokenStream tokens) {
    QualifiedName name = tokens.parseQualifiedName();
    tokens.accept("as");
    ColumnDefinition value = ColumnParser.parseTypeAndClauses(tokens, VALUE, name.position());
    if (value.identity() != null
        || value.generatedAs() != null
        || !value.constraints().stream().allMatch(TableConstraint.Check.class::isInstance)) {
      throw tokens.createSyntaxError("a domain can have only NOT NULL, DEFAULT and CHECK");
    }
    return new DdlStatement.CreateDomain(name, value);
  }

  static AlterAction parseAttributeAction(TokenStream tokens) {
    AlterAction action;
    if (tokens.accept("add", "attribute")) {
      action = new AlterAction.AddColumn(parseAttribute(tokens), false);
    } else if (tokens.accept("drop", "attribute")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new AlterAction.DropColumn(
          tokens.parseName(), ifExists, ObjectParser.parseCascade(tokens));
    } else {
      tokens.expect("alter", "attribute");
      String name = tokens.parseName();
      tokens.accept("set", "data");
      tokens.expect("type");
      action =
          new AlterAction.SetColumnType(
              name, TypeParser.parseType(tokens), parseCollation(tokens), null);
    }
    ObjectParser.parseCascade(tokens);
    return action;
  }

  static AlterAction parseDomainAction(TokenStream tokens) {
    if (tokens.accept("add")) {
      TableConstraint constraint = ConstraintParser.parseTableConstraint(tokens);
      if (!(constraint instanceof TableConstraint.Check)) {
        throw tokens.createSyntaxError("only a CHECK constraint can be added to a domain");
      }
      return new AlterAction.AddConstraint(constraint);
    }
    if (tokens.accept("drop", "constraint")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new AlterAction.DropConstraint(
          tokens.parseName(), ifExists, ObjectParser.parseCascade(tokens));
    }
    if (tokens.accept("validate", "constraint")) {
      return new AlterAction.ValidateConstraint(tokens.parseName());
    }
    boolean isSet = tokens.expectEither("set", "drop");
    if (tokens.accept("not", "null")) {
      return new AlterAction.SetNotNull(VALUE, isSet);
    }
    tokens.expect("default");
    return new AlterAction.SetDefault(
        VALUE, isSet ? ExpressionParser.parseExpression(tokens) : null);
  }

  private static ColumnDefinition parseAttribute(TokenStream tokens) {
    Position position = tokens.getPosition();
    return new ColumnDefinition(
        tokens.parseName(),
        TypeParser.parseType(tokens),
        parseCollation(tokens),
        false,
        null,
        null,
        null,
        List.of(),
        position);
  }

  private static @Nullable QualifiedName parseCollation(TokenStream tokens) {
    return tokens.accept("collate") ? tokens.parseQualifiedName() : null;
  }

  private static <T> List<T> parseOptionalList(TokenStream tokens, Supplier<T> element) {
    return tokens.parseParenthesized(
        () -> tokens.isAt(")") ? List.of() : tokens.parseList(element));
  }
}
