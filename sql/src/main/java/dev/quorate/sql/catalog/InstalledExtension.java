package dev.quorate.sql.catalog;

import java.util.List;

/**
 * An extension that {@code CREATE EXTENSION} has added. Its name belongs to no schema.
 *
 * @param schemaOid the schema of its members
 * @param memberOids its routines, which have the language {@link #LANGUAGE}
 */
public record InstalledExtension(
    int oid, int schemaOid, String name, int ownerOid, List<Integer> memberOids)
    implements CatalogObject {
  /** The source of a routine in this language is the name of a function in the server. */
  public static final String LANGUAGE = "c";
}
