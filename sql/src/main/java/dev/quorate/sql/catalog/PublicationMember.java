package dev.quorate.sql.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table or a schema that a publication lists.
 *
 * @param columns the ascending positions of the column list; empty if there is none
 * @param filter the row filter as stored text; see {@code RowFilters}
 */
public record PublicationMember(
    int oid, int publicationOid, int targetOid, List<Integer> columns, @Nullable String filter)
    implements CatalogObject {

  public static @Nullable PublicationMember find(
      Catalog catalog, Publication publication, int targetOid) {
    return catalog.findByName(
        PublicationMember.class, CatalogMaps.GLOBAL_SCOPE, publication.oid() + ":" + targetOid);
  }

  public static List<PublicationMember> listAll(Catalog catalog, Publication publication) {
    return catalog.list(PublicationMember.class).stream()
        .filter(member -> member.publicationOid == publication.oid())
        .toList();
  }

  @Override
  public String name() {
    return publicationOid + ":" + targetOid;
  }
}
