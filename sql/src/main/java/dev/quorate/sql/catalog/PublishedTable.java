package dev.quorate.sql.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How one publication covers one table.
 *
 * @param relation the table under whose name and columns the changes are sent
 * @param member the entry of {@code relation} that restricts its columns or rows, if there is one
 */
public record PublishedTable(
    Publication publication, Table relation, @Nullable PublicationMember member) {

  /** Returns how each publication of {@code catalog} that includes {@code table} covers it. */
  public static List<PublishedTable> listAll(Catalog catalog, Table table) {
    return catalog.list(Publication.class).stream()
        .map(publication -> find(catalog, publication, table))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns null unless {@code publication} includes {@code table} or one of its ancestors. */
  public static @Nullable PublishedTable find(
      Catalog catalog, Publication publication, Table table) {
    if (!table.isPublishable()) {
      return null;
    }
    Table topmost = null;
    for (Table ancestor : catalog.listAncestry(table)) {
      if (includesSchema(catalog, publication, ancestor)
          || PublicationMember.find(catalog, publication, ancestor.oid()) != null) {
        topmost = ancestor;
      }
    }
    if (topmost == null) {
      return null;
    }
    Table relation = publication.viaRoot() ? topmost : table;
    return new PublishedTable(
        publication,
        relation,
        includesSchema(catalog, publication, relation)
            ? null
            : PublicationMember.find(catalog, publication, relation.oid()));
  }

  private static boolean includesSchema(Catalog catalog, Publication publication, Table table) {
    return publication.allTables()
        || PublicationMember.find(catalog, publication, table.schemaOid()) != null;
  }

  /** Returns the tables under whose names {@code publication} sends changes. */
  public static List<PublishedTable> listRelations(Catalog catalog, Publication publication) {
    List<PublishedTable> relations = new ArrayList<>();
    for (Table table : catalog.list(Table.class)) {
      PublishedTable published = find(catalog, publication, table);
      if (published != null
          && published.relation.oid() == table.oid()
          && (publication.viaRoot() || !table.isPartitioned())) {
        relations.add(published);
      }
    }
    return relations;
  }

  public boolean publishes(Publication.Action action) {
    return publication.actions().contains(action);
  }

  public @Nullable String findFilter() {
    return member == null ? null : member.filter();
  }

  public boolean hasColumnList() {
    return member != null && !member.columns().isEmpty();
  }

  /** Returns the ascending positions in {@link #relation} of the columns that are sent. */
  public List<Integer> listColumns() {
    List<Integer> positions = new ArrayList<>();
    for (int position : relation.getLivePositions()) {
      if (relation.columns().get(position).generation() != Column.Generation.STORED
          && (member == null
              || member.columns().isEmpty()
              || member.columns().contains(position))) {
        positions.add(position);
      }
    }
    return positions;
  }
}
