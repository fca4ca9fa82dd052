package dev.quorate.sql.runtime;

import dev.quorate.sql.type.TypeContext;
import java.io.InputStream;
import java.util.List;

/** Receives the output of one attempt at a statement. */
public interface ResultSink extends RowConsumer, NoticeSink {
  /**
   * Is called once before the rows of a statement that returns rows.
   *
   * @param columns the same instance for as long as the statement's plan lasts
   * @param context the context in which to format values
   */
  void startRows(List<ResultColumn> columns, TypeContext context);

  /** Returns whether {@link #addRow} runs other statements of the transaction. */
  default boolean runsStatements() {
    return false;
  }

  /**
   * Starts COPY FROM STDIN, in blocking mode and with reruns forbidden. The stream yields the bytes
   * of the CopyData messages, ends at CopyDone, and throws an unchecked exception at CopyFail.
   */
  InputStream startCopyInput(boolean binary, int columnCount);

  /** Starts COPY TO STDOUT. */
  void startCopyOutput(boolean binary, int columnCount);

  /** Receives the body of one CopyData message. The array is reused after the call. */
  void addCopyData(byte[] data, int length);
}
