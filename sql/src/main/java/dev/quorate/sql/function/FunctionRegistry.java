package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An immutable set of functions and operators. */
public final class FunctionRegistry {
  /** Collects the overloads of a registry. */
  public static final class Builder {
    private final List<FunctionDefinition> definitions = new ArrayList<>();

    private Builder() {}

    /**
     * Starts an overload, for example {@code define("md5(text) text").as((String text) -> ...)}.
     * See {@link Signature#parse} for the syntax of {@code declaration}.
     */
    public FunctionDeclaration define(String declaration) {
      return new FunctionDeclaration(Signature.parse(declaration), definitions::add);
    }

    public FunctionRegistry build() {
      return new FunctionRegistry(definitions);
    }
  }

  /** How the names start in the families of PostgreSQL's functions that have no implementation. */
  private static final List<String> UNSUPPORTED_PREFIXES =
      List.of(
          "@@",
          "@?",
          "jsonb_path_",
          "json_populate_record",
          "jsonb_populate_record",
          "json_to_record",
          "jsonb_to_record",
          "to_tsvector",
          "to_tsquery",
          "plainto_tsquery",
          "phraseto_tsquery",
          "websearch_to_tsquery",
          "ts_rank",
          "ts_headline",
          "xpath",
          "lo_",
          "pg_notify",
          "int4range",
          "int8range",
          "numrange",
          "daterange",
          "tsrange",
          "tstzrange",
          "setseed");

  private final List<FunctionDefinition> definitions;
  private final Map<String, List<FunctionDefinition>> overloadsByName = new HashMap<>();

  private FunctionRegistry(List<FunctionDefinition> definitions) {
    this.definitions = List.copyOf(definitions);
    Set<List<Object>> signatures = new HashSet<>();
    for (FunctionDefinition definition : definitions) {
      Signature signature = definition.signature();
      if (!signatures.add(List.of(signature.name(), signature.getParameterTypes()))) {
        throw new IllegalArgumentException(
            "duplicate overload " + signature.name() + signature.getParameterTypes());
      }
      overloadsByName.computeIfAbsent(signature.name(), _ -> new ArrayList<>()).add(definition);
    }
  }

  /** Returns a builder that already holds the built-in functions. */
  public static Builder createBuilder() {
    Builder builder = new Builder();
    BuiltinFunctions.register(builder);
    return builder;
  }

  /** Returns all functions and operators in registration order, for pg_proc and pg_operator. */
  public List<FunctionDefinition> listDefinitions() {
    return definitions;
  }

  /** Returns whether an overload of {@code name} is of {@code kind}. */
  public boolean hasFunction(String name, FunctionDefinition.Kind kind) {
    return findOverloads(name).stream().anyMatch(definition -> definition.kind() == kind);
  }

  /**
   * Chooses the overload for a call. Quoted literals, NULL and untyped parameters have type {@code
   * Types.UNKNOWN}.
   *
   * @throws SqlException 42883 if no overload matches, 42725 if several match equally well
   */
  public ResolvedFunction resolveFunction(String name, List<DataType> argumentTypes) {
    return resolveFunction(name, argumentTypes, List.of());
  }

  /**
   * As above, where the last arguments are written {@code name => value} with {@code
   * argumentNames}.
   */
  public ResolvedFunction resolveFunction(
      String name, List<DataType> argumentTypes, List<String> argumentNames) {
    return new OverloadResolver(name, argumentTypes, argumentNames, false)
        .resolve(findOverloads(name));
  }

  /** Chooses an infix operator. LIKE is {@code ~~} and ILIKE is {@code ~~*}, as in PostgreSQL. */
  public ResolvedFunction resolveOperator(String symbol, DataType left, DataType right) {
    return new OverloadResolver(symbol, List.of(left, right), List.of(), true)
        .resolve(findOverloads(symbol));
  }

  public ResolvedFunction resolvePrefixOperator(String symbol, DataType operand) {
    return new OverloadResolver(symbol, List.of(operand), List.of(), true)
        .resolve(findOverloads(symbol));
  }

  private List<FunctionDefinition> findOverloads(String name) {
    List<FunctionDefinition> overloads = overloadsByName.get(name);
    if (overloads == null && UNSUPPORTED_PREFIXES.stream().anyMatch(name::startsWith)) {
      throw SqlException.unsupported(
          (Character.isLetter(name.charAt(0)) ? "function " : "operator ") + name);
    }
    return overloads == null ? List.of() : overloads;
  }
}
