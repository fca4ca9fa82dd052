package dev.quorate.sql.binder;

import dev.quorate.sql.function.FunctionContext;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.DateStyle;
import dev.quorate.sql.type.EnumLabel;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A context for the input function of a literal. It records the session state that was read. */
final class InputContext implements FunctionContext {
  private final ExecutionContext session;
  private final List<Integer> annotatedOids;
  private final List<Integer> labelOids = new ArrayList<>();
  private final List<LiteralCheck> deferredChecks = new ArrayList<>(0);
  private boolean hasReadClock;
  private boolean hasReadTimeZone;
  private boolean hasReadDateStyle;

  InputContext(ExecutionContext session) {
    this(session, List.of());
  }

  /** The enum labels of the input are {@code annotatedOids}, in order, whatever their names. */
  InputContext(ExecutionContext session, List<Integer> annotatedOids) {
    this.session = session;
    this.annotatedOids = annotatedOids;
  }

  /** Returns the enum labels that have been read, in order. */
  List<Integer> getLabelOids() {
    return labelOids;
  }

  /** Returns the checks of the input that are not immutable, which have not run. */
  List<LiteralCheck> getDeferredChecks() {
    return deferredChecks;
  }

  boolean hasReadClock() {
    return hasReadClock;
  }

  boolean dependsOnZoneOrClock() {
    return hasReadClock || hasReadTimeZone;
  }

  /** Returns whether other settings or another transaction could give another value. */
  boolean dependsOnSession() {
    return dependsOnZoneOrClock() || hasReadDateStyle;
  }

  @Override
  public DateStyle getDateStyle() {
    hasReadDateStyle = true;
    return session.getDateStyle();
  }

  @Override
  public ZoneId getTimeZone() {
    hasReadTimeZone = true;
    return session.getTimeZone();
  }

  @Override
  public long getTransactionTimestamp() {
    hasReadClock = true;
    return session.getTransactionTimestamp();
  }

  @Override
  public boolean isForStoredExpressions() {
    return session.isForStoredExpressions();
  }

  @Override
  public EnumLabel requireCommitted(EnumLabel label) {
    labelOids.add(label.oid());
    return session.requireCommitted(label);
  }

  @Override
  public @Nullable EnumLabel findFixedLabel(List<EnumLabel> labels) {
    if (labelOids.size() >= annotatedOids.size()) {
      return null;
    }
    int oid = annotatedOids.get(labelOids.size());
    return labels.stream().filter(label -> label.oid() == oid).findFirst().orElse(null);
  }

  @Override
  public boolean usesVersion3Results() {
    return session.usesVersion3Results();
  }

  @Override
  public long getStatementTimestamp() {
    hasReadClock = true;
    return session.getStatementTimestamp();
  }

  @Override
  public long resolveObjectName(DataType aliasType, String name) {
    return session.resolveObjectName(aliasType, name);
  }

  @Override
  public void chargeWork(int units) {
    session.chargeWork(units);
  }

  @Override
  public void checkDomain(int domainOid, @Nullable Object value) {
    // A stored literal passed the check when it was defined. Any role can bind it, as a dump does,
    // and must not run the routines of the check.
    if (session.isForStoredExpressions() || session.isBindingOnly()) {
      return;
    }
    LiteralCheck check = new LiteralCheck(domainOid, value);
    if (session.getEnvironment().domainChecker().isImmutable(session, domainOid)) {
      check.run(session);
    } else {
      deferredChecks.add(check);
    }
  }
}
