package dev.quorate.sql.plpgsql;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.ParsedStatement;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.NestedStatement;
import dev.quorate.sql.runtime.VariableResolver;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A static SQL statement, or the query of an expression. Each variable or field that it names is a
 * parameter, so it has one prepared statement for each combination of the types of its records.
 */
final class SqlFragment {
  private static final int MAX_VARIANT_COUNT = 8;
  private static final int OLD_XMIN_INDEX = -2;

  /** A prepared statement, and how to read its parameters. */
  final class Variant implements VariableResolver {
    final NestedStatement statement;
    private final DataType[] rowTypes;

    /**
     * The index of each reference's field, -1 for a whole variable or a missing field, or {@link
     * #OLD_XMIN_INDEX}.
     */
    private final int[] fieldIndexes = new int[references.size()];

    private Variant(Activation activation) {
      rowTypes = Arrays.stream(rowVariables).map(activation::getValueType).toArray(DataType[]::new);
      List<DataType> parameterTypes = new ArrayList<>();
      for (int index = 0; index < fieldIndexes.length; index++) {
        Namespace.Reference reference = references.get(index);
        if (OldXmin.isNamedBy(reference, activation)
            && OldXmin.isOnlyCompared(Objects.requireNonNull(parsed).statement())) {
          fieldIndexes[index] = OLD_XMIN_INDEX;
          parameterTypes.add(Types.XID);
          continue;
        }
        DataType type = getVariableType(reference.variable());
        fieldIndexes[index] =
            reference.fieldNames().isEmpty()
                ? -1
                : type.findField(reference.fieldNames().getFirst());
        parameterTypes.add(
            fieldIndexes[index] < 0 ? type : type.getFields().get(fieldIndexes[index]).type());
      }
      statement =
          activation
              .getContext()
              .getEnvironment()
              .statements()
              .prepare(parsed != null ? parsed : parse(), parameterTypes, this);
    }

    private DataType getVariableType(Variable variable) {
      int index = Arrays.asList(rowVariables).indexOf(variable);
      return index < 0 ? variable.type() : rowTypes[index];
    }

    private boolean matches(Activation activation) {
      for (int index = 0; index < rowTypes.length; index++) {
        if (!isSameType(rowTypes[index], activation.getValueType(rowVariables[index]))) {
          return false;
        }
      }
      return true;
    }

    void readParameters(Activation activation, Object[] parameters) {
      for (int index = 0; index < slots.length; index++) {
        Object value =
            fieldIndexes[index] == OLD_XMIN_INDEX
                ? OldXmin.readValue(activation)
                : activation.values[slots[index]];
        parameters[index] =
            fieldIndexes[index] < 0 || value == null
                ? value
                : ((RecordValue) value).values()[fieldIndexes[index]];
      }
    }

    @Override
    public ConflictRule getConflictRule() {
      return conflictRule;
    }

    @Override
    public boolean keepsOperandDomain() {
      return keepsOperandDomain;
    }

    @Override
    public boolean isVariable(List<String> names, boolean isStar) {
      Integer index = indexesByNames.get(names);
      return index != null
          && (!isStar
              || (references.get(index).variable().type().isRow()
                  && references.get(index).fieldNames().isEmpty()));
    }

    /** A missing field is an error only here, where the name has proved to be no column. */
    @Override
    public int resolveParameterIndex(List<String> names, boolean isStar) {
      int index = Objects.requireNonNull(indexesByNames.get(names));
      if (fieldIndexes[index] == OLD_XMIN_INDEX) {
        return index;
      }
      Variable variable = references.get(index).variable();
      if (isStar) {
        variable.requireAssigned(getVariableType(variable));
      }
      for (String fieldName : references.get(index).fieldNames()) {
        var _ = variable.resolveField(getVariableType(variable), fieldName);
      }
      return index;
    }
  }

  private final String description;
  private final String text;
  private final int prefixLength;
  private final VariableResolver.ConflictRule conflictRule;
  private final boolean keepsOperandDomain;

  /** Null if the text is refused, which is an error only when execution reaches it. */
  private final @Nullable ParsedStatement parsed;

  private final List<Namespace.Reference> references = new ArrayList<>();
  private final Map<List<String>, Integer> indexesByNames = new HashMap<>();
  private final int[] slots;
  private final Variable[] rowVariables;

  /** Newest first. A lost update costs only another plan. */
  private volatile Variant[] variants = {};

  /**
   * @param description what the context of an error calls {@code text}
   * @param prefix what makes {@code text} a statement
   */
  SqlFragment(String description, String prefix, String text, Compiler compiler) {
    this.description = description;
    this.text = prefix + text;
    prefixLength = prefix.length();
    conflictRule = compiler.conflictRule;
    keepsOperandDomain = compiler.keepsOperandDomain();
    parsed = parseUnlessRefused(compiler.checksSyntax);
    if (parsed != null && seesVariables(parsed.statement())) {
      findReferences(parsed, compiler.namespace);
    }
    slots = references.stream().mapToInt(reference -> reference.variable().slot()).toArray();
    rowVariables =
        references.stream()
            .map(Namespace.Reference::variable)
            .filter(Variable::hasFields)
            .distinct()
            .toArray(Variable[]::new);
    compiler.recordParameterCount(slots.length);
  }

  @SuppressWarnings("ReferenceEquality") // It is the usual case, and comparing fields is slow.
  private static boolean isSameType(DataType first, DataType second) {
    return first == second || first.equals(second);
  }

  private static boolean seesVariables(Statement tree) {
    return tree instanceof DataStatement
        || tree instanceof DdlStatement.CreateTableAs
        || tree instanceof UtilityStatement.Call
        || tree instanceof UtilityStatement.Explain;
  }

  private @Nullable ParsedStatement parseUnlessRefused(boolean checksSyntax) {
    try {
      return parse();
    } catch (SqlException e) {
      if (checksSyntax && e.getState() == SqlState.SYNTAX_ERROR) {
        throw e;
      }
      return null;
    }
  }

  private ParsedStatement parse() {
    try {
      return Parser.parseScript(text).getFirst();
    } catch (SqlException e) {
      throw addContext(e);
    }
  }

  /** The parameters of the routine come first, so that {@code $n} needs no translation. */
  private void findReferences(ParsedStatement statement, Namespace namespace) {
    for (int number = 1; number <= statement.parameterCount(); number++) {
      Namespace.Reference parameter = namespace.find(List.of("$" + number));
      if (parameter == null) {
        // The statement then has too few parameters, which its execution reports.
        return;
      }
      references.add(parameter);
    }
    for (Expr node : Trees.findAll(statement.statement(), Expr.class)) {
      List<String> names =
          switch (node) {
            case Expr.ColumnRef column -> column.names();
            case Expr.Star star -> star.qualifier();
            default -> List.of();
          };
      Namespace.Reference reference = names.isEmpty() ? null : namespace.find(names);
      if (reference != null && reference.fieldNames().size() <= 1) {
        indexesByNames.computeIfAbsent(
            names,
            _ -> {
              // GROUP BY needs all names of one variable to be the same parameter.
              if (!references.contains(reference)) {
                references.add(reference);
              }
              return references.indexOf(reference);
            });
      }
    }
  }

  /** Returns null if the text is refused. */
  @Nullable Statement findSyntaxTree() {
    return parsed == null ? null : parsed.statement();
  }

  Variant getVariant(Activation activation) {
    VariableTypes changedTypes = rowVariables.length == 0 ? null : activation.findChangedTypes();
    if (changedTypes != null) {
      return changedTypes.variants.compute(
          this,
          (_, last) -> last != null && last.matches(activation) ? last : new Variant(activation));
    }
    Variant[] known = variants;
    for (Variant variant : known) {
      if (variant.matches(activation)) {
        return variant;
      }
    }
    Variant added = new Variant(activation);
    variants =
        Stream.concat(Stream.of(added), Arrays.stream(known))
            .limit(MAX_VARIANT_COUNT)
            .toArray(Variant[]::new);
    return added;
  }

  /** Returns the statement with the present values of its variables. */
  Command bind(Activation activation) {
    Variant variant = getVariant(activation);
    Object[] parameters = new Object[slots.length];
    variant.readParameters(activation, parameters);
    return new Command(variant.statement, parameters, description, text, prefixLength);
  }

  SqlException addContext(SqlException error) {
    return error.addStatementContext(description, text.substring(prefixLength), prefixLength);
  }
}
