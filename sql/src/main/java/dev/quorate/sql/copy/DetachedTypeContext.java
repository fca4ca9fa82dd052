package dev.quorate.sql.copy;

import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.DateStyle;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.TypeContext;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a session's state, with which another thread parses values. It throws where the session
 * itself would be needed.
 */
final class DetachedTypeContext implements TypeContext {
  private final ZoneId timeZone;
  private final DateStyle dateStyle;
  private final long transactionTimestamp;
  private final boolean usesVersion3Results;
  private final boolean hasIsoIntervalStyle;
  private final boolean hasUncommittedLabels;

  DetachedTypeContext(ExecutionContext session) {
    timeZone = session.getTimeZone();
    dateStyle = session.getDateStyle();
    transactionTimestamp = session.getTransactionTimestamp();
    usesVersion3Results = session.usesVersion3Results();
    hasIsoIntervalStyle = session.hasIsoIntervalStyle();
    hasUncommittedLabels = session.getTransaction().hasUncommittedMark();
  }

  @Override
  public ZoneId getTimeZone() {
    return timeZone;
  }

  @Override
  public DateStyle getDateStyle() {
    return dateStyle;
  }

  @Override
  public long getTransactionTimestamp() {
    return transactionTimestamp;
  }

  @Override
  public boolean usesVersion3Results() {
    return usesVersion3Results;
  }

  @Override
  public boolean hasIsoIntervalStyle() {
    return hasIsoIntervalStyle;
  }

  @Override
  public EnumLabel requireCommitted(EnumLabel label) {
    if (hasUncommittedLabels) {
      throw new UnsupportedOperationException("label " + label.name() + " may be uncommitted");
    }
    return label;
  }

  @Override
  public void checkDomain(int domainOid, @Nullable Object value) {
    throw new UnsupportedOperationException("domain " + domainOid + " needs a session");
  }

  @Override
  public long resolveObjectName(DataType aliasType, String name) {
    throw new UnsupportedOperationException(aliasType.getName() + " needs a session");
  }
}
