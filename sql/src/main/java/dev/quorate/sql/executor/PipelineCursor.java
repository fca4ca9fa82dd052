package dev.quorate.sql.executor;

/** A cursor that reads one other cursor, and closes it when it is closed. */
abstract class PipelineCursor implements Cursor {
  final Cursor source;

  PipelineCursor(Cursor source) {
    this.source = source;
  }

  @Override
  public void close() {
    source.close();
  }
}
