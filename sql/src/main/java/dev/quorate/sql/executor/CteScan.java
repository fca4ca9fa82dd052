package dev.quorate.sql.executor;

/**
 * Reads a common table expression. All its scans share one execution of {@code body} through {@code
 * cache}, which advances only as far as some scan has read.
 */
public record CteScan(
    String name, Operator body, RowLayout bodyLayout, FrameCache cache, RowLayout outputLayout)
    implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    SharedRows shared = getSharedRows(frame, context);
    SpillingRowList.Reader reader = shared.rows.createReader();
    return new Cursor() {
      private long rowIndex;

      @Override
      public boolean next() {
        if (rowIndex == shared.rows.getRowCount() && !shared.fetchRow(frame)) {
          return false;
        }
        context.chargeWork(1);
        outputLayout.restoreRow(reader.getRow(rowIndex++), frame);
        return true;
      }
    };
  }

  private SharedRows getSharedRows(Object[] frame, QueryContext context) {
    FrameCache.Entry entry = cache.findEntry(frame);
    if (entry != null && entry.value() instanceof SharedRows shared) {
      return shared;
    }
    // Closes the previous execution first: an operator has at most one open cursor.
    cache.putValue(frame, null);
    SharedRows shared =
        new SharedRows(
            body.open(frame, context),
            bodyLayout,
            new SpillingRowList(bodyLayout, context.getWorkspace()));
    cache.putValue(frame, shared);
    return shared;
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("CTE Scan on " + name, body);
  }

  private static final class SharedRows implements Spillable {
    final SpillingRowList rows;
    private final RowLayout layout;
    private Cursor source;

    SharedRows(Cursor source, RowLayout layout, SpillingRowList rows) {
      this.source = source;
      this.layout = layout;
      this.rows = rows;
    }

    boolean fetchRow(Object[] frame) {
      if (source.next()) {
        rows.add(layout.captureRow(frame));
        return true;
      }
      source.close();
      source = Cursor.EMPTY;
      return false;
    }

    @Override
    public void close() {
      source.close();
      rows.close();
    }
  }
}
