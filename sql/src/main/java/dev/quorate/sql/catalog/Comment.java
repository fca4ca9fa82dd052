package dev.quorate.sql.catalog;

/**
 * The text of a COMMENT statement.
 *
 * @param columnNumber the one-based column of a relation, or 0 for the object itself
 */
public record Comment(int objectOid, int columnNumber, String text) {}
