package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.function.FunctionDeclaration;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.function.Signature;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Defines the stable functions that read the catalog. */
final class CatalogFunctions {
  /**
   * One call: its context and its arguments, which are not null unless the function accepts nulls.
   */
  record Call(ExecutionContext context, Object[] arguments) {
    Call {
      CatalogReads.recordWholeCatalog(context.getTransaction(), context.getCatalog());
    }

    Catalog getCatalog() {
      return context.getCatalog();
    }

    int getInt(int index) {
      return ((Long) arguments[index]).intValue();
    }

    String getText(int index) {
      return (String) arguments[index];
    }

    boolean getBoolean(int index) {
      return (Boolean) arguments[index];
    }

    /** Returns the object whose OID is the first argument. */
    <T extends CatalogObject> @Nullable T findObject(Class<T> kind) {
      return getCatalog().find(kind, getInt(0));
    }
  }

  /** The code of a scalar function. */
  @FunctionalInterface
  interface Body {
    @Nullable Object evaluate(Call call);
  }

  private final FunctionRegistry.Builder builder;

  CatalogFunctions(FunctionRegistry.Builder builder) {
    this.builder = builder;
  }

  void define(String declaration, Body body) {
    register(builder.define(declaration).markStable(), body);
  }

  /** Defines a function that uses the transaction, which parallel plans must not call. */
  void defineVolatile(String declaration, Body body, Effect... effects) {
    register(builder.define(declaration).markVolatile().addEffects(effects), body);
  }

  void defineAcceptingNulls(String declaration, Body body) {
    register(builder.define(declaration).acceptNulls().markStable(), body);
  }

  /** Defines a function whose result type lists fields; {@code body} returns their values. */
  void defineTable(String declaration, Function<Call, List<Object[]>> body) {
    DataType rowType = Signature.parse(declaration).resultType();
    builder
        .define(declaration)
        .markStable()
        .asSetReturning((context, arguments) ->
            body.apply(new Call(ExecutionContext.from(context), arguments)).stream()
                .map(values -> new RecordValue(rowType, values))
                .iterator());
  }

  FunctionRegistry.Builder getBuilder() {
    return builder;
  }

  private static void register(FunctionDeclaration declaration, Body body) {
    declaration.asNary(
        (context, arguments) -> body.evaluate(new Call(ExecutionContext.from(context), arguments)));
  }
}
