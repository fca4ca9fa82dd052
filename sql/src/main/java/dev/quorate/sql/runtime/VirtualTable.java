package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Relation;
import java.util.List;

/** A read-only relation whose rows are computed when it is scanned. */
public record VirtualTable(
    int oid, int schemaOid, String name, Acl acl, List<Column> columns, RowSource rowSource)
    implements Relation {

  /** Computes the rows, each with one value for each column. */
  @FunctionalInterface
  public interface RowSource {
    Iterable<Object[]> getRows(ExecutionContext context);
  }
}
