package dev.quorate.sql.executor;

import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.transaction.KeyReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts the spans of a scan into partitions of about equal size, in scan order. It bisects them by
 * the row store's estimates, only as far as partitions are taken, and reads no row.
 */
final class SpanPartitioner {
  /** The spans of one partition, in scan order. */
  record Spans(List<KeyBounds.Span> spans) {}

  /**
   * Bisections leave one half empty while they pass the bits that all keys share, but also around
   * one large row. So a piece gets only as many attempts as cost a tenth of reading it.
   */
  private static final int KEYS_PER_ATTEMPT = 400;

  private static final int MIN_ATTEMPT_COUNT = 24;
  private static final int MAX_ATTEMPT_COUNT = 4096;

  /** An estimate costs more than a seek, so the spans of a long list count as equal. */
  private static final int MAX_ESTIMATED_SPAN_COUNT = 64;

  private record Piece(KeyBounds.Span span, long keyCount, int failureCount) {
    boolean mayBisect() {
      return failureCount
          < Math.min(MIN_ATTEMPT_COUNT + keyCount / KEYS_PER_ATTEMPT, MAX_ATTEMPT_COUNT);
    }
  }

  private final ArrayDeque<Piece> pieces = new ArrayDeque<>();
  private final boolean isReverse;
  private final KeyReader reader;
  private final long totalKeyCount;

  SpanPartitioner(List<KeyBounds.Span> spans, boolean isReverse, KeyReader reader) {
    this.isReverse = isReverse;
    this.reader = reader;
    for (KeyBounds.Span span : spans) {
      reader.countWork(1);
      long keyCount = spans.size() > MAX_ESTIMATED_SPAN_COUNT ? 1 : estimateKeyCount(span);
      pieces.add(new Piece(span, Math.max(keyCount, 1), 0));
    }
    totalKeyCount = pieces.stream().mapToLong(Piece::keyCount).sum();
  }

  long getTotalKeyCount() {
    return totalKeyCount;
  }

  boolean hasNext() {
    return !pieces.isEmpty();
  }

  /** Returns the next partition, of about {@code targetKeyCount} keys, which is at least 1. */
  Spans takePartition(long targetKeyCount) {
    List<KeyBounds.Span> spans = new ArrayList<>();
    for (long keyCount = 0; 2 * keyCount < targetKeyCount && hasNext(); ) {
      Piece piece = pieces.removeFirst();
      if (piece.keyCount <= targetKeyCount || !piece.mayBisect() || !tryBisect(piece)) {
        appendSpan(spans, piece.span);
        keyCount += piece.keyCount;
      }
    }
    return new Spans(spans);
  }

  private boolean tryBisect(Piece piece) {
    byte[] middle = KeyCodec.findMiddle(piece.span.from(), piece.span.to());
    if (Arrays.compareUnsigned(piece.span.from(), middle) >= 0
        || Arrays.compareUnsigned(middle, piece.span.to()) >= 0) {
      return false;
    }
    KeyBounds.Span lower = new KeyBounds.Span(piece.span.from(), middle, false);
    KeyBounds.Span upper = new KeyBounds.Span(middle, piece.span.to(), false);
    long lowerCount = estimateKeyCount(lower);
    long upperCount = estimateKeyCount(upper);
    int failureCount = lowerCount > 0 && upperCount > 0 ? 0 : piece.failureCount + 1;
    Piece lowerPiece = new Piece(lower, lowerCount, failureCount);
    Piece upperPiece = new Piece(upper, upperCount, failureCount);
    pieces.addFirst(isReverse ? lowerPiece : upperPiece);
    pieces.addFirst(isReverse ? upperPiece : lowerPiece);
    return true;
  }

  /** Joins adjacent spans, so that each partition opens few iterators. */
  private void appendSpan(List<KeyBounds.Span> spans, KeyBounds.Span span) {
    if (!spans.isEmpty() && !span.isPoint() && !spans.getLast().isPoint()) {
      KeyBounds.Span lower = isReverse ? span : spans.getLast();
      KeyBounds.Span upper = isReverse ? spans.getLast() : span;
      if (Arrays.equals(lower.to(), upper.from())) {
        spans.set(spans.size() - 1, new KeyBounds.Span(lower.from(), upper.to(), false));
        return;
      }
    }
    spans.add(span);
  }

  private long estimateKeyCount(KeyBounds.Span span) {
    return span.isPoint() ? 1 : reader.estimateKeyCount(span.from(), span.to());
  }
}
