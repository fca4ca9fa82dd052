/**
 * The syntax tree: immutable records that describe a statement as written, with no name resolved.
 *
 * <p>Equality is structural and ignores {@link dev.quorate.sql.ast.Position}s. Identifiers are
 * already case-folded and unquoted. An absent clause is {@code null}, or an empty list. Parentheses
 * leave no node, and the parser reduces special syntax to function calls and operators wherever
 * PostgreSQL does.
 */
package dev.quorate.sql.ast;
