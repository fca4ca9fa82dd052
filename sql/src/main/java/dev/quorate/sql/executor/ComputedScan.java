package dev.quorate.sql.executor;

import java.util.Iterator;
import java.util.function.Function;

/** Scans rows that are computed on demand: a system catalog, or the state of a sequence. */
public record ComputedScan(
    String name, Function<QueryContext, Iterable<Object[]>> rowSource, RowLayout layout)
    implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    Iterator<Object[]> rows = rowSource.apply(context).iterator();
    return () -> {
      if (!rows.hasNext()) {
        return false;
      }
      context.chargeWork(1);
      layout.restoreRow(rows.next(), frame);
      return true;
    };
  }

  @Override
  public Description describe() {
    return Description.of("Seq Scan on " + name);
  }
}
