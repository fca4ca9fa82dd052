package dev.quorate.sql.catalog;

/** The cluster's one database. Its CREATE privilege allows creating schemas. */
public record DatabaseDefinition(int oid, String name, Acl acl) implements CatalogObject {}
