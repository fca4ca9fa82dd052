package dev.quorate.sql.catalog;

/** A namespace of relations and types. */
public record Schema(int oid, String name, Acl acl) implements CatalogObject {}
