package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Relation;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read-only relation whose rows are computed when it is scanned. */
public record VirtualTable(
    int oid, int schemaOid, String name, Acl acl, List<Column> columns, RowSource rowSource)
    implements Relation {

  /** Computes the rows, each with one value for each column. */
  @FunctionalInterface
  public interface RowSource {
    Iterable<Object[]> getRows(ExecutionContext context);
  }

  /** A source whose rows a transaction can read by name, and so depend on fewer schema changes. */
  public interface NamedRowSource extends RowSource {
    int getNameColumnIndex();

    int getSchemaOidColumnIndex();

    /** Returns whether the rows describe schemas, and not objects in schemas. */
    boolean listsSchemas();

    /**
     * Returns the rows that have {@code name}, and possibly others, which the caller ignores.
     *
     * @param schemaName if not null, the caller also ignores the rows of other schemas
     * @param usedColumns the positions of the only columns that the caller reads
     */
    Iterable<Object[]> getRowsNamed(
        ExecutionContext context, String name, @Nullable String schemaName, BitSet usedColumns);
  }
}
