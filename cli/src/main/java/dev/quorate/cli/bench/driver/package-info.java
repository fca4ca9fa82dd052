/**
 * The drivers of the ledger's clients: JDBC, and a lightweight one with which a few cores can stand
 * in for tens of thousands of client machines. See journal/reconnect-storm.md.
 */
@NullMarked
package dev.quorate.cli.bench.driver;

import org.jspecify.annotations.NullMarked;
