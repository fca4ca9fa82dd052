package dev.quorate.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored query. Bind it with {@link NameResolver#forView}, which keeps its meaning when the
 * relations that it reads are renamed or gain columns.
 *
 * @param query the SQL text
 * @param references the relations that the text names; empty for a built-in view
 * @param securityBarrier the option {@code security_barrier}, or null if it is not set
 */
public record ViewDefinition(
    int oid,
    int schemaOid,
    String name,
    Acl acl,
    List<Column> columns,
    String query,
    List<Reference> references,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean securityBarrier)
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
    return new ViewDefinition(
        oid, schemaOid, name, Acl.PUBLIC_READ, columns, query, List.of(), null);
  }

  /** Returns this view as the query of the materialized view {@code tableOid}. */
  public ViewDefinition asQueryOf(int tableOid) {
    // An identifier is shorter, so no statement can name it.
    String hiddenName =
        "the query of the materialized view whose row in pg_class has the OID " + tableOid;
    return withName(Catalog.PG_CATALOG_OID, hiddenName)
        .withAcl(Acl.ownedBy(Catalog.BOOTSTRAP_ROLE_OID));
  }

  public boolean isMaterializedQuery() {
    return schemaOid == Catalog.PG_CATALOG_OID && oid >= Catalog.FIRST_USER_OID;
  }

  /** Returns the OID of the view, or of the materialized view whose query it is. */
  public int getRelationOid() {
    return isMaterializedQuery()
        ? Integer.parseInt(name.substring(name.lastIndexOf(' ') + 1))
        : oid;
  }

  public boolean isSecurityBarrier() {
    return securityBarrier != null && securityBarrier;
  }

  public ViewDefinition withSecurityBarrier(@Nullable Boolean option) {
    return new ViewDefinition(oid, schemaOid, name, acl, columns, query, references, option);
  }

  public ViewDefinition withName(int newSchemaOid, String newName) {
    return new ViewDefinition(
        oid, newSchemaOid, newName, acl, columns, query, references, securityBarrier);
  }

  public ViewDefinition withAcl(Acl newAcl) {
    return new ViewDefinition(
        oid, schemaOid, name, newAcl, columns, query, references, securityBarrier);
  }

  public ViewDefinition withColumns(List<Column> newColumns) {
    return new ViewDefinition(
        oid, schemaOid, name, acl, List.copyOf(newColumns), query, references, securityBarrier);
  }

  public ViewDefinition withQuery(String newQuery) {
    return new ViewDefinition(
        oid, schemaOid, name, acl, columns, newQuery, references, securityBarrier);
  }
}
