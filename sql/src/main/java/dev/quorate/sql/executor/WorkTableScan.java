package dev.quorate.sql.executor;

/** Reads the rows of the previous iteration of a {@link RecursiveUnion}. */
public record WorkTableScan(int workTableSlot, RowLayout layout) implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    SpillingRowList rows = (SpillingRowList) frame[workTableSlot];
    SpillingRowList.Reader reader = rows.createReader();
    return new Cursor() {
      private long rowIndex;

      @Override
      public boolean next() {
        if (rowIndex == rows.getRowCount()) {
          return false;
        }
        context.chargeWork(1);
        layout.restoreRow(reader.getRow(rowIndex++), frame);
        return true;
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("WorkTable Scan");
  }
}
