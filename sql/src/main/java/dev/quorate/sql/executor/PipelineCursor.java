package dev.quorate.sql.executor;

/** A cursor that reads one other cursor, and closes it when it is closed. */
public abstract class PipelineCursor implements Cursor {
  protected final Cursor source;

  protected PipelineCursor(Cursor source) {
    this.source = source;
  }

  @Override
  public void close() {
    source.close();
  }
}
