package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An immutable set of functions and operators. */
public final class FunctionRegistry {
  /** PostgreSQL has this function in the extension uuid-ossp, which can be in any schema. */
  public static final String EXTENSION_FUNCTION = "uuid_generate_v4";

  /** Collects the overloads of a registry. */
  public static final class Builder {
    private final List<FunctionDefinition> definitions = new ArrayList<>();

    private Builder() {}

    /**
     * Starts an overload, for example {@code define("md5(text) text").as((String text) -> ...)}.
     * See {@link Signature#parse} for the syntax of {@code declaration}.
     */
    public FunctionDeclaration define(String declaration) {
      return define(Signature.parse(declaration));
    }

    FunctionDeclaration define(Signature signature) {
      return new FunctionDeclaration(signature, definitions::add);
    }

    /**
     * Gives the operator of {@code identity}, such as {@code "->(json,int4)"}, a function's name.
     */
    void defineAlias(String name, String identity) {
      FunctionDefinition operator =
          definitions.stream()
              .filter(definition -> definition.signature().formatIdentity().equals(identity))
              .findFirst()
              .orElseThrow();
      Signature signature = operator.signature();
      definitions.add(
          new FunctionDefinition(
              new Signature(name, signature.parameters(), false, signature.resultType(), ""),
              operator.kind(),
              operator.volatility(),
              operator.effects(),
              operator.isStrict(),
              operator.isLeakproof(),
              null,
              operator.factory()));
    }

    public FunctionRegistry build() {
      return new FunctionRegistry(definitions);
    }
  }

  private static final FunctionRegistry C_VARIANTS = createVariants(Collation.C);

  private final List<FunctionDefinition> definitions;
  private final Map<String, List<FunctionDefinition>> overloadsByName = new HashMap<>();
  private final Map<Integer, Signature> signaturesByOid = new HashMap<>();
  private volatile @Nullable FunctionRegistry version3Subset;

  private FunctionRegistry(List<FunctionDefinition> definitions) {
    this.definitions = List.copyOf(definitions);

    for (FunctionDefinition definition : definitions) {
      Signature signature = definition.signature();
      Signature previous = signaturesByOid.put(FunctionOids.getOid(signature), signature);
      if (previous != null) {
        throw new IllegalArgumentException(
            "the overloads %s and %s have the same OID"
                .formatted(previous.formatIdentity(), signature.formatIdentity()));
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

  /**
   * Returns the variant of {@code function} for arguments of {@code collation}. Its name differs,
   * so that no index on the default variant serves it.
   */
  public static ResolvedFunction applyCollation(ResolvedFunction function, Collation collation) {
    List<DataType> types = function.parameterTypes();
    if (collation != Collation.C) {
      return function;
    }
    List<FunctionDefinition> variants =
        C_VARIANTS.findOverloads(function.name()).stream()
            .filter(variant ->
                Collections.indexOfSubList(variant.signature().getParameterTypes(), types) == 0)
            .toList();
    return variants.isEmpty()
        ? function
        : new OverloadResolver(function.name() + " COLLATE \"C\"", types, List.of(), false)
            .resolve(variants);
  }

  private static FunctionRegistry createVariants(Collation collation) {
    return create(builder -> BuiltinFunctions.registerCollated(builder, collation));
  }

  /** Returns a registry that has only {@code definitions}. */
  static FunctionRegistry create(Consumer<Builder> definitions) {
    Builder builder = new Builder();
    definitions.accept(builder);
    return builder.build();
  }

  /** Returns the overloads that the releases of cluster version 3 have. */
  public FunctionRegistry getVersion3Subset() {
    FunctionRegistry registry = version3Subset;
    if (registry == null) {
      registry =
          new FunctionRegistry(
              definitions.stream()
                  .filter(definition -> FunctionOids.existsInVersion3(definition.signature()))
                  .toList());
      version3Subset = registry;
    }
    return registry;
  }

  /** Returns all functions and operators in registration order, for pg_proc and pg_operator. */
  public List<FunctionDefinition> listDefinitions() {
    return definitions;
  }

  public @Nullable Signature findSignature(int oid) {
    return signaturesByOid.get(oid);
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

  /** Returns the one of {@code overloads} that {@link #resolveFunction} would choose. */
  public static FunctionDefinition selectOverload(
      String name,
      List<DataType> argumentTypes,
      List<String> argumentNames,
      List<FunctionDefinition> overloads) {
    return new OverloadResolver(name, argumentTypes, argumentNames, false).select(overloads);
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

  public List<FunctionDefinition> findOverloads(String name) {
    return overloadsByName.getOrDefault(name, List.of());
  }
}
