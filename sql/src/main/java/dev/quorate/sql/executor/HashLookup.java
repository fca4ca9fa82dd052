package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Let;
import dev.quorate.sql.expression.Scalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Produces the input rows whose keys equal {@code probeKeys}, from a transient index that is built
 * when it is first needed, and again only if a slot on which the input depends has changed. With no
 * key, it materializes the input.
 */
public final class HashLookup implements Operator {
  private final Operator input;
  private final RowLayout layout;
  private final RowOrder keys;
  private final Scalar[] probeKeys;
  private final FrameCache cache;

  /** {@code layout} starts with the slots of {@code keys}. */
  public HashLookup(
      Operator input, RowLayout layout, RowOrder keys, List<Scalar> probeKeys, FrameCache cache) {
    this.input = input;
    this.layout = layout;
    this.keys = keys;
    this.probeKeys = probeKeys.toArray(Scalar[]::new);
    this.cache = cache;
  }

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new Matches(getIndex(frame, context), frame, context);
  }

  RowIndex getIndex(Object[] frame, QueryContext context) {
    FrameCache.Entry entry = cache.findEntry(frame);
    Object index =
        entry != null
            ? entry.value()
            : cache.getValue(frame, context, () -> buildIndex(frame, context));
    return (RowIndex) Objects.requireNonNull(index);
  }

  private RowIndex buildIndex(Object[] frame, QueryContext context) {
    RowIndex index = new RowIndex(layout, keys, context);
    try (Cursor source = input.open(frame, context)) {
      while (source.next()) {
        index.add(layout.captureRow(frame));
      }
    }
    index.finishBuild();

    return index;
  }

  /**
   * Returns {@code probeKeys IN (input)}. {@code test} stores its volatile operands, and compares
   * the probe keys with the current row; that tells false from null when there is no match and a
   * key has a null.
   */
  @Nullable Boolean testMembership(Scalar test, Object[] frame, QueryContext context) {
    RowIndex index = getIndex(frame, context);
    if (index.getRowCount() == 0) {
      return false;
    }
    Scalar equality = test;
    while (equality instanceof Let let) {
      frame[let.slot().index()] = let.value().evaluate(frame, context);
      equality = let.body();
    }
    Matches matches = new Matches(index, frame, context);
    if (matches.next()) {
      return true;
    }
    if (!matches.hasNullKey && !index.hasNullKey()) {
      return false;
    }
    if (probeKeys.length == 1) {
      return null;
    }
    for (int rowNumber = 0; rowNumber < index.getRowCount(); rowNumber++) {
      context.chargeWork(1);
      layout.restoreRow(index.getRow(rowNumber), frame);
      if (equality.evaluate(frame, context) == null) {
        return null;
      }
    }
    return false;
  }

  RowLayout getLayout() {
    return layout;
  }

  @Override
  public OperatorDescription describe() {
    List<String> conditions = new ArrayList<>();
    for (int i = 0; i < probeKeys.length; i++) {
      conditions.add("(" + keys.getKeys().get(i) + " = " + probeKeys[i] + ")");
    }
    return OperatorDescription.of(probeKeys.length == 0 ? "Materialize" : "Hash", input)
        .withDetail("Hash Cond", conditions);
  }

  /** The rows that match the current values of the probe keys. */
  final class Matches implements Cursor {
    private final RowIndex index;
    private final Object[] frame;
    private final QueryContext context;
    private final Object[] key = new Object[probeKeys.length];
    private final int hash;
    private boolean hasNullKey;
    private int rowNumber = -1;

    Matches(RowIndex index, Object[] frame, QueryContext context) {
      this.index = index;
      this.frame = frame;
      this.context = context;
      for (int i = 0; i < key.length; i++) {
        key[i] = probeKeys[i].evaluate(frame, context);
        hasNullKey |= key[i] == null;
      }
      hash = keys.computeHash(key);
    }

    @Override
    public boolean next() {
      while (advance()) {
        context.chargeWork(1);
        Object[] row = index.getMatch(rowNumber, key);
        if (row != null) {
          layout.restoreRow(row, frame);
          return true;
        }
      }
      return false;
    }

    private boolean advance() {
      if (key.length == 0) {
        rowNumber = rowNumber + 1 < index.getRowCount() ? rowNumber + 1 : -1;
      } else if (!hasNullKey) {
        rowNumber = index.findCandidate(rowNumber, hash);
      }
      return rowNumber >= 0;
    }

    int getRowNumber() {
      return rowNumber;
    }
  }
}
