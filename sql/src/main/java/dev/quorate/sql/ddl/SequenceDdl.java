package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.SequenceOption;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.TableLockMode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates and alters sequences. */
final class SequenceDdl {
  private SequenceDdl() {}

  static void create(DdlContext context, DdlStatement.CreateSequence statement) {
    Schema schema =
        TemporaryDdl.resolveCreationSchema(context, statement.name(), statement.persistence());
    if (context.checkRelationNameIsFree(
        schema.oid(), statement.name().name(), statement.ifNotExists())) {
      create(
          context,
          schema.oid(),
          statement.name().name(),
          context.createAcl(schema, DefaultPrivileges.Target.SEQUENCES),
          Types.INT8,
          null,
          statement.options());
    }
  }

  /** Creates the sequence of a serial or an identity column. */
  static Sequence createOwned(
      DdlContext context,
      Table table,
      int position,
      boolean isIdentity,
      List<SequenceOption> options) {
    String name =
        findOption(options, SequenceOption.SequenceName.class)
                instanceof SequenceOption.SequenceName given
            ? given.name().name()
            : GeneratedNames.chooseRelationName(
                context, table, List.of(table.columns().get(position).name()), "seq");
    context.requireCreateOnSchemaOf(table, context.getCurrentRole());
    context.checkRelationNameIsFree(table.schemaOid(), name, false);
    DataType type = table.columns().get(position).type();
    if (!type.isInteger()) {
      throw createInvalidError("identity column type must be smallint, integer, or bigint");
    }
    return create(
        context,
        table.schemaOid(),
        name,
        context
            .getCatalog()
            .createAcl(
                table.acl().ownerOid(), table.schemaOid(), DefaultPrivileges.Target.SEQUENCES),
        type,
        new Sequence.Owner(table.oid(), position, isIdentity),
        options);
  }

  /**
   * Applies {@code options}. As in PostgreSQL, any but OWNED BY takes new storage even if its value
   * is unchanged, so a rollback undoes it and the draws after it.
   */
  static void alter(DdlContext context, Sequence old, List<SequenceOption> options) {
    lock(context, old);
    DataType type = resolveType(context, options, old.type());
    SequenceRange range = resolveRange(options, type, old);
    long cacheSize = resolveCacheSize(options, old.cacheSize());
    Sequence sequence =
        new Sequence(
            old.oid(),
            old.schemaOid(),
            old.name(),
            old.acl(),
            old.storageId(),
            old.firstValue(),
            type,
            range,
            cacheSize,
            resolveOwner(context, options, old));
    if (findOption(options, SequenceOption.Restart.class)
        instanceof SequenceOption.Restart restart) {
      restart(context, sequence, Objects.requireNonNullElse(restart.value(), range.start()));
    } else if (options.stream().allMatch(SequenceDdl::keepsStorage)) {
      context.transaction.discardSequenceCache(old.storageId());
      context.editor.put(sequence);
    } else {
      SequenceState state = context.transaction.getSequenceState(old.storageId());
      restart(context, sequence, state == null ? old.firstValue() : state.value());
      int storageId = context.getCatalog().get(Sequence.class, old.oid()).storageId();
      if (state != null) {
        context.transaction.setSequenceState(storageId, state);
      }
      // A reversed sequence gets ahead of the old position only by cycling to the old limit.
      if ((range.increment() > 0) == (old.range().increment() > 0)) {
        context.transaction.linkSequenceCopy(storageId, old.storageId(), old.toStorageRange());
      }
    }
  }

  private static boolean keepsStorage(SequenceOption option) {
    return option instanceof SequenceOption.OwnedBy
        || option instanceof SequenceOption.OwnedByNone
        || option instanceof SequenceOption.SequenceName;
  }

  /** Keeps out the transactions that would draw from {@code sequence} under its old definition. */
  static void lock(DdlContext context, Sequence sequence) {
    context.lockTable(sequence.oid(), TableLockMode.SHARE);
    if (sequence.owner() != null && sequence.owner().identity()) {
      context.lockTable(sequence.owner().tableOid(), TableLockMode.SHARE);
    }
  }

  static void restart(DdlContext context, Sequence sequence, long firstValue) {
    checkInRange("RESTART", firstValue, sequence.range());
    lock(context, sequence);
    // As in PostgreSQL, a rollback restores the storage but not this session's cached values.
    context.transaction.discardSequenceCache(sequence.storageId());
    context.transaction.dropSequence(sequence.storageId());
    context.editor.put(sequence.withStorage(context.editor.allocateId(), firstValue));
  }

  private static Sequence create(
      DdlContext context,
      int schemaOid,
      String name,
      Acl acl,
      DataType defaultType,
      Sequence.@Nullable Owner owner,
      List<SequenceOption> options) {
    DataType type = resolveType(context, options, defaultType);
    SequenceRange range = resolveRange(options, type, null);
    int oid = context.editor.allocateId();
    Sequence sequence =
        new Sequence(
            oid,
            schemaOid,
            name,
            acl,
            oid,
            range.start(),
            type,
            range,
            resolveCacheSize(options, 1),
            owner);
    sequence = sequence.withOwner(resolveOwner(context, options, sequence));
    context.editor.put(sequence);
    return sequence;
  }

  private static DataType resolveType(
      DdlContext context, List<SequenceOption> options, DataType current) {
    DataType type =
        findOption(options, SequenceOption.AsType.class) instanceof SequenceOption.AsType given
            ? context.createResolver().resolveType(given.type())
            : current;
    if (!type.isInteger()) {
      throw createInvalidError("sequence type must be smallint, integer, or bigint");
    }
    return type;
  }

  private static SequenceRange resolveRange(
      List<SequenceOption> options, DataType type, @Nullable Sequence old) {
    long increment =
        findOption(options, SequenceOption.Increment.class)
                instanceof SequenceOption.Increment given
            ? given.value()
            : old == null ? 1 : old.range().increment();
    if (increment == 0) {
      throw createInvalidError("INCREMENT must not be zero");
    }
    long typeMaximum = getMaximum(type);
    long minimum = increment > 0 ? 1 : ~typeMaximum;
    long maximum = increment > 0 ? typeMaximum : -1;
    // A bound that was the old type's limit follows the type.
    if (findOption(options, SequenceOption.MinValue.class)
        instanceof SequenceOption.MinValue given) {
      minimum = Objects.requireNonNullElse(given.value(), minimum);
    } else if (old != null) {
      minimum =
          old.range().minimum() == ~getMaximum(old.type()) ? ~typeMaximum : old.range().minimum();
    }
    if (findOption(options, SequenceOption.MaxValue.class)
        instanceof SequenceOption.MaxValue given) {
      maximum = Objects.requireNonNullElse(given.value(), maximum);
    } else if (old != null) {
      maximum =
          old.range().maximum() == getMaximum(old.type()) ? typeMaximum : old.range().maximum();
    }
    if (maximum > typeMaximum || minimum < ~typeMaximum) {
      String bound = maximum > typeMaximum ? "MAXVALUE (" + maximum : "MINVALUE (" + minimum;
      throw createInvalidError(
          bound + ") is out of range for sequence data type " + type.getDisplayName());
    }
    if (minimum >= maximum) {
      throw createInvalidError(
          "MINVALUE (" + minimum + ") must be less than MAXVALUE (" + maximum + ")");
    }
    long defaultStart = old != null ? old.range().start() : increment > 0 ? minimum : maximum;
    long start =
        findOption(options, SequenceOption.Start.class) instanceof SequenceOption.Start given
            ? given.value()
            : defaultStart;
    boolean cycles =
        findOption(options, SequenceOption.Cycle.class) instanceof SequenceOption.Cycle given
            ? given.enabled()
            : old != null && old.range().cycle();
    SequenceRange range = new SequenceRange(start, increment, minimum, maximum, cycles);
    checkInRange("START", start, range);
    return range;
  }

  private static long resolveCacheSize(List<SequenceOption> options, long current) {
    long cacheSize =
        findOption(options, SequenceOption.Cache.class) instanceof SequenceOption.Cache given
            ? given.value()
            : current;
    if (cacheSize < 1) {
      throw createInvalidError("CACHE (" + cacheSize + ") must be greater than zero");
    }
    return cacheSize;
  }

  private static Sequence.@Nullable Owner resolveOwner(
      DdlContext context, List<SequenceOption> options, Sequence sequence) {
    SequenceOption.OwnedBy ownedBy =
        (SequenceOption.OwnedBy) findOption(options, SequenceOption.OwnedBy.class);
    if (ownedBy == null && findOption(options, SequenceOption.OwnedByNone.class) == null) {
      return sequence.owner();
    }
    if (sequence.owner() != null && sequence.owner().identity()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot change ownership of identity sequence");
    }
    if (ownedBy == null) {
      return null;
    }
    Table table = context.createResolver().resolvePlainTable(ownedBy.table());
    if (table.schemaOid() != sequence.schemaOid()
        || table.acl().ownerOid() != sequence.acl().ownerOid()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "sequence must have the same owner and schema as the table it is linked to");
    }
    return new Sequence.Owner(table.oid(), table.resolveColumn(ownedBy.column()), false);
  }

  private static @Nullable SequenceOption findOption(
      List<SequenceOption> options, Class<? extends SequenceOption> kind) {
    List<SequenceOption> found = options.stream().filter(kind::isInstance).toList();
    if (found.size() > 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
    }
    return found.isEmpty() ? null : found.getFirst();
  }

  private static void checkInRange(String optionName, long value, SequenceRange range) {
    if (value < range.minimum()) {
      throw createInvalidError(
          optionName
              + " value ("
              + value
              + ") cannot be less than MINVALUE ("
              + range.minimum()
              + ")");
    }
    if (value > range.maximum()) {
      throw createInvalidError(
          optionName
              + " value ("
              + value
              + ") cannot be greater than MAXVALUE ("
              + range.maximum()
              + ")");
    }
  }

  private static long getMaximum(DataType integerType) {
    return Long.MAX_VALUE >>> (Long.SIZE - Byte.SIZE * integerType.getLength());
  }

  private static SqlException createInvalidError(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
