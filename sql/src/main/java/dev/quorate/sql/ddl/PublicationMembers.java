package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.PublicationStatement.SchemaTarget;
import dev.quorate.sql.ast.PublicationStatement.TableTarget;
import dev.quorate.sql.ast.PublicationStatement.Target;
import dev.quorate.sql.ast.PublicationStatement.TargetChange;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Publication;
import dev.quorate.sql.catalog.PublicationMember;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.ReplicaIdentity;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.RowFilters;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** The tables and schemas of publications, and their dependencies. */
final class PublicationMembers {
  private PublicationMembers() {}

  static void changeTargets(
      DdlContext context, Publication publication, TargetChange change, List<Target> targets) {
    if (publication.allTables()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "publication \"" + publication.name() + "\" is defined as FOR ALL TABLES");
    }
    if (change == TargetChange.SET) {
      PublicationMember.listAll(context.getCatalog(), publication)
          .forEach(member -> context.editor.remove(member.oid()));
    }
    Map<Integer, Target> targetsByOid = new HashMap<>();
    for (Target target : targets) {
      CatalogObject object = resolveTarget(context, target);
      Target previous = targetsByOid.put(object.oid(), target);
      if (previous != null) {
        if (isRestricted(previous) || isRestricted(target)) {
          throw new SqlException(
              SqlState.DUPLICATE_OBJECT,
              "conflicting or redundant WHERE clauses or column lists for table \"%s\""
                  .formatted(object.name()));
        }
      } else if (change == TargetChange.DROP) {
        removeMember(context, publication, object, target);
      } else {
        addMember(context, publication, object, target);
      }
    }
    checkMembers(context, publication);
  }

  private static boolean isRestricted(Target target) {
    return target instanceof TableTarget table
        && (table.filter() != null || !table.columns().isEmpty());
  }

  private static CatalogObject resolveTarget(DdlContext context, Target target) {
    NameResolver resolver = context.createResolver();
    return switch (target) {
      case TableTarget table -> resolver.resolveRelation(table.name());
      case SchemaTarget(String name) ->
          name == null
              ? resolver.resolveCreationSchema(QualifiedName.of(""))
              : resolver.resolveSchema(name);
    };
  }

  private static void removeMember(
      DdlContext context, Publication publication, CatalogObject object, Target target) {
    if (isRestricted(target)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "cannot use a WHERE clause or a column list when removing a table from a publication");
    }
    PublicationMember member =
        PublicationMember.find(context.getCatalog(), publication, object.oid());
    if (member == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, describeTarget(object) + " is not part of the publication");
    }
    context.editor.remove(member.oid());
  }

  private static void addMember(
      DdlContext context, Publication publication, CatalogObject object, Target target) {
    if (object instanceof Relation relation) {
      context.requireOwner(relation);
    } else {
      context.createExecutionContext().requireSuperuser("add schemas to a publication");
    }
    if (PublicationMember.find(context.getCatalog(), publication, object.oid()) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "%s is already member of publication \"%s\""
              .formatted(describeTarget(object), publication.name()));
    }
    List<Integer> columns = List.of();
    String filter = null;
    if (object instanceof Table table && table.isPublishable()) {
      TableTarget tableTarget = (TableTarget) target;
      context.lockTable(table.oid(), TableLockMode.SHARE_UPDATE_EXCLUSIVE);
      columns = resolveColumns(table, tableTarget.columns());
      filter =
          tableTarget.filter() == null
              ? null
              : toStoredFilter(context, table, tableTarget.filter());
    } else if (!(object instanceof Schema schema) || schema.isSystem() || schema.isTemporary()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot add " + describeTarget(object) + " to publication");
    }
    context.editor.put(
        new PublicationMember(
            context.editor.allocateId(), publication.oid(), object.oid(), columns, filter));
  }

  private static String describeTarget(CatalogObject object) {
    return (object instanceof Schema ? "schema" : "relation") + " \"" + object.name() + "\"";
  }

  private static List<Integer> resolveColumns(Table table, List<String> names) {
    Set<Integer> positions = new TreeSet<>();
    for (String name : names) {
      int position = table.resolveColumn(name);
      if (table.columns().get(position).generation() == Column.Generation.STORED) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "cannot use generated column \"" + name + "\" in publication column list");
      }
      if (!positions.add(position)) {
        throw new SqlException(
            SqlState.DUPLICATE_OBJECT,
            "duplicate column \"" + name + "\" in publication column list");
      }
    }
    return List.copyOf(positions);
  }

  /** A filter runs long after its row was written, so it may depend on nothing but that row. */
  private static String toStoredFilter(DdlContext context, Table table, Expr filter) {
    Scalar condition =
        TableExpressions.forUserText(context.createExecutionContext(), table)
            .compileCondition(filter);
    Expr stored =
        StoredExpressions.normalize(context, table, filter, TableExpressions::compileCondition);
    boolean namesOnlyPlainColumns =
        Trees.findAll(stored, Expr.Star.class).isEmpty()
            && Trees.findAll(stored, Expr.ColumnRef.class).stream()
                .map(reference -> table.findColumn(reference.getColumnName()))
                .allMatch(position ->
                    position >= 0 && Types.isBuiltIn(table.columns().get(position).type()));
    if (!namesOnlyPlainColumns
        || !Scalars.isDeclaredImmutable(condition)
        || !NameTranslator.findNamedOids(
                stored, context.createExecutionContext().forStoredExpressions())
            .stream()
            .allMatch(oid -> oid < Catalog.FIRST_USER_OID)) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "invalid publication WHERE expression")
          .with(
              SqlException.Field.DETAIL,
              "Only columns, constants, built-in types and immutable built-in functions are allowed.");
    }
    return RowFilters.toStoredText(stored, table);
  }

  static void checkMembers(DdlContext context, Publication publication) {
    Catalog catalog = context.getCatalog();
    boolean hasSchema = hasSchema(catalog, publication);
    for (PublicationMember member : PublicationMember.listAll(catalog, publication)) {
      Table table = catalog.find(Table.class, member.targetOid());
      if (table == null) {
        continue;
      }
      if (table.isPartitioned()
          && !publication.viaRoot()
          && (member.filter() != null || !member.columns().isEmpty())) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "a WHERE clause or a column list of partitioned table \"%s\" needs publish_via_partition_root"
                .formatted(table.name()));
      }
      if (hasSchema && !member.columns().isEmpty()) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "cannot use column list for relation \"%s\" in publication \"%s\", which includes a schema"
                .formatted(table.name(), publication.name()));
      }
    }
  }

  static boolean hasSchema(Catalog catalog, Publication publication) {
    return PublicationMember.listAll(catalog, publication).stream()
        .anyMatch(member -> catalog.find(Schema.class, member.targetOid()) != null);
  }

  /**
   * Returns the positions of the columns that the column list and the filter of {@code member}
   * name.
   */
  static List<Integer> findColumns(PublicationMember member) {
    List<Integer> positions = new ArrayList<>(member.columns());
    positions.addAll(RowFilters.findColumns(member.filter()));
    return positions;
  }

  /** Returns the members and the replica identity that are dropped with {@code object}. */
  static List<CatalogObject> findOwned(Catalog catalog, CatalogObject object) {
    if (object instanceof Publication publication) {
      return List.copyOf(PublicationMember.listAll(catalog, publication));
    }
    List<CatalogObject> owned = new ArrayList<>(listMembers(catalog, object.oid()));
    if (object instanceof Table table && ReplicaIdentity.get(catalog, table).oid() != 0) {
      owned.add(ReplicaIdentity.get(catalog, table));
    }
    return owned;
  }

  /** Returns the members for the table or schema {@code targetOid}. */
  static List<PublicationMember> listMembers(Catalog catalog, int targetOid) {
    return catalog.list(Publication.class).stream()
        .map(publication -> PublicationMember.find(catalog, publication, targetOid))
        .filter(Objects::nonNull)
        .toList();
  }
}
