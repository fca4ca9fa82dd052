package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Statement;

/**
 * One statement of a script. The positions in {@code statement} are relative to the whole script.
 *
 * @param text the statement's source, from its first token to its last, without the semicolon
 * @param offset the index of {@code text} in the script
 * @param parameterCount the highest {@code $n} in the statement, or 0
 */
public record ParsedStatement(Statement statement, String text, int offset, int parameterCount) {}
