package dev.quorate.sql.catalog;

/**
 * What makes a {@link Table} a materialized view.
 *
 * @param queryOid a {@link ViewDefinition} that no name denotes. It follows renames and has
 *     dependencies as any view does.
 */
public record Materialization(int queryOid, boolean isPopulated) {}
