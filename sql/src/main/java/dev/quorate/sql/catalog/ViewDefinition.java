package dev.quorate.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A stored query. Bind it with {@link NameResolver#forView}, which keeps its meaning when the
 * relations that it reads are renamed or gain columns.
 *
 * @param query the SQL text
 * @param references the relations that the text names; empty for a built-in view
 * @param options those of WITH, as written
 * @param usesBaseTypes whether operands have PostgreSQL's types. In a view from before cluster
 *     version 5, NULLIF and a literal beside a domain over an array keep the domain.
 */
public record ViewDefinition(
    int oid,
    int schemaOid,
    String name,
    Acl acl,
    List<Column> columns,
    String query,
    List<Reference> references,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, String> options,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean usesBaseTypes)
    implements Relation {
  private static final String CONDITION_PREFIX = "the condition with the OID ";

  /** Which conditions a row that is written through the view must satisfy. */
  public enum CheckOption {
    NONE,
    /** The view's own, and those of the views below it that have a check option. */
    LOCAL,
    CASCADED
  }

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
        oid, schemaOid, name, Acl.PUBLIC_READ, columns, query, List.of(), Map.of(), false);
  }

  /** Returns this view as the query of the materialized view {@code tableOid}. */
  public ViewDefinition asQueryOf(int tableOid) {
    return hide("the query of the materialized view whose row in pg_class has the OID " + tableOid);
  }

  /** Returns this view as a condition of the {@link Policy} {@code policyOid}. */
  public ViewDefinition asConditionOf(int policyOid) {
    return hide(
        CONDITION_PREFIX + oid + " of the policy whose row in pg_policy has the OID " + policyOid);
  }

  /** An identifier is shorter than {@code hiddenName}, so no statement can name the view. */
  private ViewDefinition hide(String hiddenName) {
    return withName(Catalog.PG_CATALOG_OID, hiddenName)
        .withAcl(Acl.ownedBy(Catalog.BOOTSTRAP_ROLE_OID));
  }

  /** Returns whether this is a part of a materialized view or of a policy. */
  public boolean isHidden() {
    return schemaOid == Catalog.PG_CATALOG_OID && oid >= Catalog.FIRST_USER_OID;
  }

  public boolean isPolicyCondition() {
    return isHidden() && name.startsWith(CONDITION_PREFIX);
  }

  /** Returns the OID of the view, or of the object that it is a hidden part of. */
  public int getVisibleOid() {
    return isHidden() ? Integer.parseInt(name.substring(name.lastIndexOf(' ') + 1)) : oid;
  }

  public boolean isSecurityBarrier() {
    return isEnabled("security_barrier");
  }

  public boolean isSecurityInvoker() {
    return isEnabled("security_invoker");
  }

  private boolean isEnabled(String option) {
    return (Boolean)
        Types.BOOL.parseText(options.getOrDefault(option, "false"), TypeContext.DEFAULT);
  }

  public CheckOption getCheckOption() {
    return CheckOption.valueOf(
        options.getOrDefault("check_option", "none").toUpperCase(Locale.ROOT));
  }

  public ViewDefinition withOptions(Map<String, String> newOptions) {
    return new ViewDefinition(
        oid, schemaOid, name, acl, columns, query, references, newOptions, usesBaseTypes);
  }

  public ViewDefinition withName(int newSchemaOid, String newName) {
    return new ViewDefinition(
        oid, newSchemaOid, newName, acl, columns, query, references, options, usesBaseTypes);
  }

  public ViewDefinition withAcl(Acl newAcl) {
    return new ViewDefinition(
        oid, schemaOid, name, newAcl, columns, query, references, options, usesBaseTypes);
  }

  public ViewDefinition withColumns(List<Column> newColumns) {
    return new ViewDefinition(
        oid,
        schemaOid,
        name,
        acl,
        List.copyOf(newColumns),
        query,
        references,
        options,
        usesBaseTypes);
  }

  public ViewDefinition withQuery(String newQuery) {
    return new ViewDefinition(
        oid, schemaOid, name, acl, columns, newQuery, references, options, usesBaseTypes);
  }
}
