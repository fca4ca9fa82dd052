package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.parser.ParsedStatement;
import dev.quorate.sql.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prepares the statements of routine bodies. It is thread-safe. */
public interface NestedStatements {
  /**
   * Returns a statement with plans of its own. As in PostgreSQL, only queries, modifications,
   * EXPLAIN, CREATE TABLE AS and CALL see {@code variables}.
   */
  NestedStatement prepare(
      ParsedStatement parsed, List<DataType> parameterTypes, @Nullable VariableResolver variables);

  /** Returns the statements of dynamic SQL, whose plans are cached by their text. */
  List<NestedStatement> prepareScript(String sql, List<DataType> parameterTypes);

  /** Returns the catalog that the next statement nested in {@code caller} would use. */
  Catalog readCatalog(ExecutionContext caller);

  /**
   * Runs what precedes the commit of the transaction of {@code context}, such as deferred checks.
   */
  void finishTransaction(ExecutionContext context);
}
