package dev.quorate.sql.executor;

import dev.quorate.sql.codec.IndexTokens;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.codec.TokenCollector;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.KeyReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows that have the tokens of the most selective of some conditions. The filters of both
 * scans test all conditions.
 *
 * @param indexScan has no bounds of its own
 * @param fullScan runs if no condition has a token, as in {@code column @> '{}'}
 */
public record InvertedIndexScan(
    TableScan indexScan, TableScan fullScan, KeyCodec codec, List<Condition> conditions)
    implements Operator {
  /** The entries that are counted to compare tokens. Beyond that, the storage estimates them. */
  private static final int MAX_COUNTED_ENTRIES = 256;

  private static final int MAX_COMPARED_TOKENS = 32;

  /** What a key has in common with the operand of a condition that holds. */
  public enum Strategy {
    CONTAINS,
    OVERLAPS,
    HAS_ALL_KEYS,
    HAS_ANY_KEY
  }

  /** {@code key} reads the row, and {@code operand} does not. */
  public record Condition(Strategy strategy, IndexTokens tokens, Scalar key, Scalar operand) {
    private NavigableSet<Long> listTokens(Object value) {
      NavigableSet<Long> result = new TreeSet<>();
      if (strategy == Strategy.CONTAINS || strategy == Strategy.OVERLAPS) {
        tokens.addContainedTokens(value, result::add);
      } else {
        for (Object name :
            value instanceof ArrayValue array ? array.elements() : new Object[] {value}) {
          if (name != null) {
            result.add(tokens.getExistenceToken((String) name));
          }
        }
      }
      return result;
    }
  }

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    List<Probe> probes = new ArrayList<>();
    for (Condition condition : conditions) {
      Object value = condition.operand().evaluate(frame, context);
      if (value == null) {
        return indexScan.openSpans(List.of(), frame, context);
      }
      NavigableSet<Long> tokens = condition.listTokens(value);
      context.chargeWork(tokens.size());
      if (condition.strategy() == Strategy.OVERLAPS
          || condition.strategy() == Strategy.HAS_ANY_KEY) {
        probes.add(new Probe(condition, tokens));
      } else {
        tokens.stream()
            .limit(MAX_COMPARED_TOKENS)
            .forEach(token -> probes.add(new Probe(condition, new TreeSet<>(Set.of(token)))));
      }
    }
    if (probes.isEmpty()) {
      return fullScan.open(frame, context);
    }
    indexScan.counters().increment(RelationCounter.SCANS);
    Probe best = probes.size() == 1 ? probes.getFirst() : selectProbe(probes, context.getReader());
    return new UnionCursor(this, best, frame, context);
  }

  @Override
  public OperatorDescription describe() {
    return indexScan.describe();
  }

  private Probe selectProbe(List<Probe> probes, KeyReader reader) {
    Probe best = probes.getFirst();
    long bestCount = Long.MAX_VALUE;
    for (Probe probe : probes) {
      long count = 0;
      for (Iterator<Long> tokens = probe.tokens().iterator();
          tokens.hasNext() && count < bestCount; ) {
        count += countEntries(getSpan(tokens.next()), reader, bestCount - count);
      }
      if (count < bestCount) {
        best = probe;
        bestCount = count;
      }
    }
    return best;
  }

  /** The count may stop at {@code limit}. */
  private static long countEntries(KeyBounds.Span span, KeyReader reader, long limit) {
    long count = 0;
    try (KeyCursor entries = reader.scanWithoutValidation(span.from(), span.to(), false)) {
      while (count < Math.min(limit, MAX_COUNTED_ENTRIES) && entries.next()) {
        count++;
      }
    }
    return count < MAX_COUNTED_ENTRIES
        ? count
        : Math.max(count, reader.estimateKeyCount(span.from(), span.to()));
  }

  private KeyBounds.Span getSpan(long token) {
    byte[] prefix = codec.encode(new Object[] {token});
    return new KeyBounds.Span(prefix, KeyCodec.getSuccessor(prefix), false);
  }

  /** Every row for which {@code condition} holds has one of {@code tokens}. */
  private record Probe(Condition condition, NavigableSet<Long> tokens) {}

  /**
   * Returns each row under the least of its tokens in the probe, so it needs no set of seen rows.
   */
  private static final class UnionCursor implements Cursor {
    private final InvertedIndexScan scan;
    private final Probe probe;
    private final Iterator<Long> remainingTokens;
    private final Object[] frame;
    private final QueryContext context;
    private @Nullable Cursor rows;
    private long token;

    UnionCursor(InvertedIndexScan scan, Probe probe, Object[] frame, QueryContext context) {
      this.scan = scan;
      this.probe = probe;
      this.remainingTokens = probe.tokens().iterator();
      this.frame = frame;
      this.context = context;
    }

    @Override
    public boolean next() {
      while (true) {
        while (rows != null && rows.next()) {
          if (isLeastToken()) {
            return true;
          }
        }
        close();
        if (!remainingTokens.hasNext()) {
          return false;
        }
        token = remainingTokens.next();
        rows = scan.indexScan.openSpans(List.of(scan.getSpan(token)), frame, context);
      }
    }

    private boolean isLeastToken() {
      boolean mayBeStale =
          probe.tokens().size() > 1
              && Objects.requireNonNull(scan.indexScan.secondaryIndex()).mayBeStale();
      if (token == probe.tokens().getFirst() && !mayBeStale) {
        return true;
      }
      Condition condition = probe.condition();
      TokenCollector collector = new TokenCollector();
      condition
          .tokens()
          .addStoredTokens(
              condition.key().evaluate(frame, context),
              condition.strategy() == Strategy.HAS_ANY_KEY,
              collector);
      long[] own = collector.toSortedArray();
      return Arrays.stream(own)
              .takeWhile(other -> other < token)
              .noneMatch(probe.tokens()::contains)
          && (!mayBeStale || Arrays.binarySearch(own, token) >= 0);
    }

    @Override
    public void close() {
      if (rows != null) {
        rows.close();
        rows = null;
      }
    }
  }
}
