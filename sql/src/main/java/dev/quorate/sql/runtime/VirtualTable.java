package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.function.Signature;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read-only relation whose rows are computed when it is scanned. */
public record VirtualTable(
    int oid, int schemaOid, String name, Acl acl, List<Column> columns, RowSource rowSource)
    implements Relation {

  /** Returns a table of pg_catalog that every role can read. {@code columns} is their SQL list. */
  public static VirtualTable createPublic(
      int oid, String name, String columns, RowSource rowSource) {
    return new VirtualTable(
        oid,
        Catalog.PG_CATALOG_OID,
        name,
        Acl.PUBLIC_READ,
        Signature.parse(name + "() (" + columns + ")").resultType().getFields().stream()
            .map(field -> Column.of(field.name(), field.type()))
            .toList(),
        rowSource);
  }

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
