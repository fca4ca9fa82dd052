package dev.quorate.sql.executor;

/** Execution state that may own a temporary file. The workspace deletes any that is left open. */
interface Spillable extends AutoCloseable {
  @Override
  void close();
}
