/**
 * PostgreSQL's regular expressions, without back references and lookaround constraints.
 *
 * <p>A search simulates an automaton, so it never backtracks. It finds only the bounds of the
 * match. The groups are then found by splitting the match top-down, each part taking its longest or
 * its shortest share. This gives other groups than the first-alternative rule of Perl and the JDK.
 */
package dev.quorate.sql.regex;
