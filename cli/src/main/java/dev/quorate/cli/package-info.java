/**
 * The {@code quorate} command. Each subcommand parses its options and delegates to another package.
 * JVM options belong to {@code bin/quorate} alone. Exit codes: 0 for success, 1 for a failure, 2
 * for a usage error.
 */
package dev.quorate.cli;
