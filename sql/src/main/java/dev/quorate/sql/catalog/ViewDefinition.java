package dev.quorate.sql.catalog;

import java.util.List;

/**
 * A stored query. Bind it with {@link NameResolver#forView}, which keeps its meaning when the
 * relations that it reads are renamed or gain columns.
 *
 * @param query the SQL text
 * @param references the relations that the text names; empty for a built-in view
 */
public record ViewDefinition(
    int oid,
    int schemaOid,
    String name,
    Acl acl,
    List<Column> columns,
    String query,
    List<Reference> references)
    implements Relation {

  /**
   * A relation as it was when the view was created.
   *
   * @param writtenName the parts of its name in the query text
   * @param columnNames its columns' names by position
   * @param usedColumns the positions that the view reads
   */
  public record Reference(
      List<String> writtenName, int oid, List<String> columnNames, List<Integer> usedColumns) {}

  /** Returns a built-in view that every role may read. */
  public static ViewDefinition ofSystem(
      int oid, int schemaOid, String name, List<Column> columns, String query) {
    return new ViewDefinition(oid, schemaOid, name, Acl.PUBLIC_READ, columns, query, List.of());
  }

  public ViewDefinition withName(int newSchemaOid, String newName) {
    return new ViewDefinition(oid, newSchemaOid, newName, acl, columns, query, references);
  }

  public ViewDefinition withAcl(Acl newAcl) {
    return new ViewDefinition(oid, schemaOid, name, newAcl, columns, query, references);
  }

  public ViewDefinition withColumns(List<Column> newColumns) {
    return new ViewDefinition(
        oid, schemaOid, name, acl, List.copyOf(newColumns), query, references);
  }

  public ViewDefinition withQuery(String newQuery) {
    return new ViewDefinition(oid, schemaOid, name, acl, columns, newQuery, references);
  }
}
