package dev.quorate.sql.builtin;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.VolatileValues;
import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.TransactionException;
import java.util.Objects;

/** {@code nextval}, {@code currval}, {@code lastval} and {@code setval}. */
public final class SequenceFunctions implements Extension {
  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    builder
        .define("nextval(regclass) int8")
        .markReplayableVolatile()
        .addEffects(Effect.CHANGES_SEQUENCE)
        .asUnary((context, oid) -> getNextValue(ExecutionContext.from(context), (Long) oid));
    builder
        .define("currval(regclass) int8")
        .markVolatile()
        .asUnary((context, oid) -> getCurrentValue(ExecutionContext.from(context), (Long) oid));
    builder
        .define("lastval() int8")
        .markVolatile()
        .asNary((context, _) -> getLastValue(ExecutionContext.from(context)));
    builder
        .define("setval(regclass, int8) int8")
        .markVolatile()
        .addEffects(Effect.CHANGES_SEQUENCE, Effect.PREVENTS_RETRY)
        .asBinary((context, oid, value) ->
            setValue(ExecutionContext.from(context), (Long) oid, (Long) value, true));
    builder
        .define("setval(regclass, int8, bool) int8")
        .markVolatile()
        .addEffects(Effect.CHANGES_SEQUENCE, Effect.PREVENTS_RETRY)
        .asNary((context, arguments) ->
            setValue(
                ExecutionContext.from(context),
                (Long) arguments[0],
                (Long) arguments[1],
                (Boolean) arguments[2]));
  }

  /**
   * Advances {@code sequence} without checking privileges. The caller has locked it, or the table
   * of its identity column.
   */
  public static long advance(ExecutionContext context, Sequence planned) {
    Sequence sequence =
        context.hasObsoleteCatalog()
            ? Objects.requireNonNullElse(
                context.withCurrentCatalog().getCatalog().find(Sequence.class, planned.oid()),
                planned)
            : planned;
    return drawValue(context, sequence);
  }

  private static long drawValue(ExecutionContext context, Sequence sequence) {
    long value;
    try {
      value =
          sequence.cacheSize() == 1
              ? context.nextSequenceValue(sequence.storageId(), sequence.toStorageRange())
              : drawCachedValue(context, sequence);
    } catch (TransactionException e) {
      if (e.getReason() != TransactionException.Reason.SEQUENCE_EXHAUSTED) {
        throw e;
      }
      SequenceRange range = sequence.range();
      boolean isAscending = range.increment() > 0;
      throw new SqlException(
          SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
          "nextval: reached %s value of sequence \"%s\" (%d)"
              .formatted(
                  isAscending ? "maximum" : "minimum",
                  sequence.name(),
                  isAscending ? range.maximum() : range.minimum()));
    }
    recordValue(context.getSession(), sequence, value, true);
    return value;
  }

  private static long drawCachedValue(ExecutionContext context, Sequence sequence) {
    // The cache is on the coordinator, and DISCARD SEQUENCES shows there only as a missing currval.
    boolean discardsCache =
        context.getSession().getSequenceValues().findCurrentValue(sequence.oid()).isEmpty();
    return context
        .getSession()
        .getVolatileValues()
        .getNext(
            VolatileValues.getSource(sequence.storageId(), context.getTransaction()),
            () ->
                context
                    .getTransaction()
                    .nextCachedSequenceValue(
                        sequence.storageId(),
                        sequence.toStorageRange(),
                        sequence.cacheSize(),
                        discardsCache));
  }

  private static long getNextValue(ExecutionContext context, long oid) {
    context.requireWritable("nextval()");
    Sequence sequence = resolveSequence(context, oid, Privilege.USAGE, Privilege.UPDATE);
    context.getTransaction().lockTable(sequence.oid(), TableLockMode.WRITE);
    return drawValue(context, sequence);
  }

  private static long getCurrentValue(ExecutionContext context, long oid) {
    Sequence sequence = resolveSequence(context, oid, Privilege.USAGE, Privilege.SELECT);
    return context
        .getSession()
        .getSequenceValues()
        .findCurrentValue(sequence.oid())
        .orElseThrow(
            () -> createUndefinedValueError("currval of sequence \"" + sequence.name() + "\""));
  }

  private static long getLastValue(ExecutionContext context) {
    int oid = context.getSession().getSequenceValues().getLastSequenceOid();
    if (context.withCurrentCatalog().getCatalog().find(Sequence.class, oid) == null) {
      throw createUndefinedValueError("lastval");
    }
    return getCurrentValue(context, oid);
  }

  private static long setValue(ExecutionContext context, long oid, long value, boolean isCalled) {
    context.requireWritable("setval()");
    Sequence sequence = resolveSequence(context, oid, Privilege.UPDATE, Privilege.UPDATE);
    context.getTransaction().lockTable(sequence.oid(), TableLockMode.WRITE);
    SequenceRange range = sequence.range();
    if (value < range.minimum() || value > range.maximum()) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "setval: value %d is out of bounds for sequence \"%s\" (%d..%d)"
              .formatted(value, sequence.name(), range.minimum(), range.maximum()));
    }
    context.startUnrepeatableEffect();
    context
        .getTransaction()
        .setSequenceState(
            sequence.storageId(), new SequenceState(value, isCalled), range.increment());
    if (isCalled) {
      recordValue(context.getSession(), sequence, value, false);
    }
    return value;
  }

  private static void recordValue(
      SessionState session, Sequence sequence, long value, boolean isNext) {
    session.setSequenceValues(session.getSequenceValues().withValue(sequence.oid(), value, isNext));
  }

  /** Returns the sequence {@code oid}, on which the current role must hold either privilege. */
  private static Sequence resolveSequence(
      ExecutionContext context, long oid, Privilege first, Privilege second) {
    Catalog catalog = context.withCurrentCatalog().getCatalog();
    Relation relation = catalog.find(Relation.class, (int) oid);
    if (relation == null) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE, "relation with OID " + oid + " does not exist");
    }
    if (!(relation instanceof Sequence sequence)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + relation.name() + "\" is not a sequence");
    }
    Role role = context.getCurrentRole();
    if (!catalog.hasPrivilege(role, sequence.acl(), first)
        && !catalog.hasPrivilege(role, sequence.acl(), second)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for sequence " + sequence.name());
    }
    return sequence;
  }

  private static SqlException createUndefinedValueError(String subject) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, subject + " is not yet defined in this session");
  }
}
