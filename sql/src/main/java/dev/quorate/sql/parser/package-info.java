/**
 * Converts between SQL text and the syntax tree, following the grammar of PostgreSQL 15.
 *
 * <p>The parser is recursive descent with precedence climbing. It never backtracks, so its time and
 * memory are linear in the text, and it bounds the height of the tree, so later recursive passes
 * are bounded too. Invalid text gets SQLSTATE 42601 with a position; valid PostgreSQL that the tree
 * cannot represent gets 0A000 with the name of the feature.
 */
package dev.quorate.sql.parser;
