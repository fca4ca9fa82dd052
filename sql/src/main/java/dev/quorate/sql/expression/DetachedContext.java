package dev.quorate.sql.expression;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.DateStyle;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * A context with no session or transaction, for constant folding and for the predicates that a
 * commit validates. An expression that needs a session, or more than a little work, fails in it.
 */
public final class DetachedContext implements EvaluationContext {
  private static final int WORK_LIMIT = 1000;

  private final Object[] parameters;
  private long workUnits;

  public DetachedContext(Object[] parameters) {
    this.parameters = parameters;
  }

  @Override
  public Object[] getParameters() {
    return parameters;
  }

  @Override
  public void chargeWork(int units) {
    workUnits += units;
    if (workUnits > WORK_LIMIT) {
      throw createError("more than " + WORK_LIMIT + " units of work");
    }
  }

  @Override
  public long getStatementTimestamp() {
    throw createError("the statement timestamp");
  }

  @Override
  public long getTransactionTimestamp() {
    throw createError("the transaction timestamp");
  }

  @Override
  public ZoneId getTimeZone() {
    throw createError("the time zone");
  }

  @Override
  public DateStyle getDateStyle() {
    throw createError("DateStyle");
  }

  @Override
  public int getExtraFloatDigits() {
    throw createError("extra_float_digits");
  }

  @Override
  public boolean hasIsoIntervalStyle() {
    throw createError("IntervalStyle");
  }

  @Override
  public @Nullable String findObjectName(DataType aliasType, long oid) {
    throw createError("the search path");
  }

  @Override
  public void checkDomain(int domainOid, @Nullable Object value) {
    throw createError("the constraints of a domain");
  }

  @Override
  public boolean usesVersion3Results() {
    throw createError("the cluster version");
  }

  private static SqlException createError(String requirement) {
    return new SqlException(
        SqlState.INTERNAL_ERROR, "an expression outside a statement needs " + requirement);
  }
}
