package dev.quorate.sql.plpgsql;

import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the DECLARE section of a block. */
final class Declarations {
  private Declarations() {}

  /** Declares the variables in the current namespace, and returns their initialization. */
  static Action parseSection(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    List<Step> steps = new ArrayList<>();
    if (scanner.accept("declare")) {
      while (!scanner.isAt("begin")) {
        if (!scanner.accept("declare")) {
          int line = scanner.getLine();
          Action initializer = parseDeclaration(compiler);
          if (initializer != null) {
            steps.add(
                new Step(
                    line, "during statement block local variable initialization", initializer));
          }
          scanner.expect(";");
        }
      }
    }
    return Step.createSequence(steps);
  }

  private static String parseNewName(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    if (scanner.isAtName() && compiler.namespace.declares(scanner.peek().text())) {
      throw scanner.createSyntaxError("duplicate declaration");
    }
    String name = scanner.readName();
    compiler.checkShadowing(name);
    return name;
  }

  private static @Nullable Action parseDeclaration(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    String name = parseNewName(compiler);
    if (scanner.accept("alias", "for")) {
      List<String> names = scanner.readDottedNames();
      Namespace.Reference reference = compiler.namespace.find(names);
      if (reference == null || !reference.fieldNames().isEmpty()) {
        throw scanner.createError(
            SqlState.UNDEFINED_OBJECT,
            "variable \"" + String.join(".", names) + "\" does not exist");
      }
      compiler.namespace.add(name, reference.variable());
      return null;
    }
    boolean isScrollable = CursorStatements.parseScrollOption(scanner);
    return scanner.accept("cursor")
        ? parseCursor(compiler, name, isScrollable)
        : parseVariable(compiler, name);
  }

  private static Action parseVariable(Compiler compiler, String name) {
    BodyScanner scanner = compiler.scanner;
    boolean isConstant = scanner.accept("constant");
    DataType type = parseType(compiler, name, ";", "collate", "not", ":=", "=", "default");
    if (scanner.accept("collate")) {
      if (!type.isCollatable()) {
        throw scanner.createError(
            SqlState.DATATYPE_MISMATCH,
            "collations are not supported by type " + type.getDisplayName());
      }
      type = type.withCollation(Collation.resolve(scanner.readDottedNames().getLast()));
    }
    boolean isNotNull = scanner.accept("not", "null");
    Expression initialValue =
        scanner.acceptAssignmentOperator() || scanner.accept("default")
            ? compiler.parseExpression(";")
            : null;
    if (isNotNull && initialValue == null) {
      throw scanner.createError(
          SqlState.NULL_VALUE_NOT_ALLOWED,
          "variable \"" + name + "\" must have a default value, since it's declared NOT NULL");
    }
    Variable variable = compiler.declare(name, type, isConstant, isNotNull);
    Target target = new Target(variable, List.of());
    TypedValue nullValue = new TypedValue(null, type);
    return Action.of(activation ->
        target.assign(
            activation, initialValue == null ? nullValue : initialValue.evaluate(activation)));
  }

  private static Action parseCursor(Compiler compiler, String name, boolean isScrollable) {
    BodyScanner scanner = compiler.scanner;
    Variable.BoundCursor cursor =
        compiler.parseInNamespace(
            name,
            false,
            _ -> {
              List<Variable> parameters = new ArrayList<>();
              if (scanner.accept("(")) {
                do {
                  String parameterName = parseNewName(compiler);
                  parameters.add(
                      compiler.declare(
                          parameterName, parseType(compiler, parameterName, ")", ",")));
                } while (scanner.accept(","));
                scanner.expect(")");
              }
              scanner.require(scanner.accept("for") || scanner.accept("is"));
              return new Variable.BoundCursor(
                  List.copyOf(parameters),
                  compiler.createStatement(scanner.readSql("statement", ";")),
                  isScrollable);
            });
    int slot = compiler.allocateSlot();
    compiler.namespace.add(name, new Variable(name, slot, Types.REFCURSOR, false, false, cursor));
    return Action.of(activation -> activation.values[slot] = name);
  }

  private static DataType parseType(Compiler compiler, String variableName, String... terminators) {
    return compiler
        .getCollation()
        .applyToDeclaration(parseDeclaredType(compiler, variableName, terminators));
  }

  private static DataType parseDeclaredType(
      Compiler compiler, String variableName, String... terminators) {
    BodyScanner scanner = compiler.scanner;
    int nameLength = 1;
    while (scanner.peek(nameLength).is(".")) {
      nameLength += 2;
    }
    if (scanner.peek(nameLength).is("%")) {
      List<String> names = scanner.readDottedNames();
      scanner.expect("%");
      if (scanner.accept("rowtype")) {
        return resolveRelation(compiler, names).getRowType();
      }
      scanner.expect("type");
      return resolveCopiedType(compiler, names);
    }
    String text = scanner.readSql("data type declaration", terminators);
    DataType type;
    try {
      type = compiler.resolver.resolveType(Parser.parseTypeName(text));
    } catch (SqlException e) {
      throw scanner.peek().getPosition().attachTo(e.without(SqlException.Field.POSITION));
    }
    if (type.getCategory() == TypeCategory.PSEUDO && !type.is(Types.RECORD)) {
      throw scanner.createError(
          SqlState.FEATURE_NOT_SUPPORTED,
          "variable \"%s\" has pseudo-type %s".formatted(variableName, type.getDisplayName()));
    }
    return type;
  }

  private static Relation resolveRelation(Compiler compiler, List<String> names) {
    return compiler.resolver.resolveRelation(Identifiers.toQualifiedName(names, Position.NONE));
  }

  /** Resolves {@code names%TYPE}: a variable, a column or a type. */
  private static DataType resolveCopiedType(Compiler compiler, List<String> names) {
    Namespace.Reference reference = compiler.namespace.find(names);
    if (reference != null && reference.fieldNames().isEmpty()) {
      return reference.variable().type();
    }
    DataType type;
    if (names.size() == 1) {
      type = compiler.resolver.findType(QualifiedName.of(names.getFirst()));
    } else {
      Relation relation =
          compiler.resolver.findRelation(
              Identifiers.toQualifiedName(names.subList(0, names.size() - 1), Position.NONE));
      type =
          Stream.ofNullable(relation)
              .flatMap(found -> found.columns().stream())
              .filter(column -> !column.dropped() && column.name().equals(names.getLast()))
              .map(Column::type)
              .findFirst()
              .orElse(null);
    }
    if (type == null) {
      throw compiler.scanner.createError(
          SqlState.SYNTAX_ERROR, "invalid type name \"" + String.join(".", names) + "%TYPE\"");
    }
    return type;
  }
}
