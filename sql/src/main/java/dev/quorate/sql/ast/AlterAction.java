package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One action of {@link DdlStatement.Alter}. */
public sealed interface AlterAction {
  record RenameTo(String newName) implements AlterAction {}

  record SetSchema(String schema) implements AlterAction {}

  record SetOwner(String role) implements AlterAction {}

  /** {@code ENABLE} or {@code DISABLE ROW LEVEL SECURITY}. */
  record EnableRowSecurity(boolean enabled) implements AlterAction {}

  /** {@code [NO] FORCE ROW LEVEL SECURITY}. */
  record ForceRowSecurity(boolean forced) implements AlterAction {}

  /** {@code SET (...)}, or {@code RESET (...)}, whose options have no values. */
  record SetStorageOptions(List<Option> options, boolean reset) implements AlterAction {}

  /**
   * An action that only tunes PostgreSQL's storage or planner, for {@code column} if not null.
   *
   * @param isExclusive whether PostgreSQL takes ACCESS EXCLUSIVE for it
   */
  record Tune(@Nullable String column, boolean isExclusive) implements AlterAction {}

  /** {@code SET UNLOGGED} or {@code SET LOGGED}. */
  record SetUnlogged(boolean isUnlogged) implements AlterAction {}

  /** {@code REPLICA IDENTITY}; {@code index} is null unless the kind is INDEX. */
  record SetReplicaIdentity(Kind kind, @Nullable String index) implements AlterAction {
    /** The names are stored in the catalog. */
    public enum Kind {
      DEFAULT,
      NOTHING,
      FULL,
      INDEX
    }
  }

  record DropExpression(String column, boolean ifExists) implements AlterAction {}

  record AlterConstraint(String name, TableConstraint.Deferral deferral) implements AlterAction {}

  /**
   * ENABLE or DISABLE TRIGGER; {@code name} is null for USER, and for ALL, which {@code
   * includesForeignKeys}.
   */
  record EnableTrigger(
      @Nullable String name, boolean includesForeignKeys, TriggerStatement.Enablement enablement)
      implements AlterAction {}

  record AddColumn(ColumnDefinition column, boolean ifNotExists) implements AlterAction {}

  record DropColumn(String column, boolean ifExists, boolean cascade) implements AlterAction {}

  record RenameColumn(String column, String newName) implements AlterAction {}

  record SetColumnType(
      String column, TypeName type, @Nullable QualifiedName collation, @Nullable Expr using)
      implements AlterAction {}

  /** {@code SET DEFAULT}, or {@code DROP DEFAULT} if {@code value} is null. */
  record SetDefault(String column, @Nullable Expr value) implements AlterAction {}

  /** {@code SET NOT NULL}, or {@code DROP NOT NULL} if {@code notNull} is false. */
  record SetNotNull(String column, boolean notNull) implements AlterAction {}

  record AddIdentity(String column, ColumnDefinition.Identity identity) implements AlterAction {}

  /**
   * {@code SET GENERATED}, {@code SET option} and {@code RESTART}; a null {@code always} is
   * unchanged.
   */
  record SetIdentity(String column, @Nullable Boolean always, List<SequenceOption> options)
      implements AlterAction {}

  record DropIdentity(String column, boolean ifExists) implements AlterAction {}

  record AddConstraint(TableConstraint constraint) implements AlterAction {}

  record DropConstraint(String name, boolean ifExists, boolean cascade) implements AlterAction {}

  record RenameConstraint(String name, String newName) implements AlterAction {}

  record ValidateConstraint(String name) implements AlterAction {}

  record AttachPartition(QualifiedName partition, PartitionClause.Bound bound)
      implements AlterAction {}

  record DetachPartition(QualifiedName partition, boolean concurrently) implements AlterAction {}

  /** {@code ALTER INDEX ... ATTACH PARTITION}. */
  record AttachIndex(QualifiedName index) implements AlterAction {}

  record SetSequenceOptions(List<SequenceOption> options) implements AlterAction {}

  /** {@code ADD VALUE}: last if {@code neighbor} is null, otherwise before or after that label. */
  record AddEnumValue(String label, boolean ifNotExists, @Nullable String neighbor, boolean before)
      implements AlterAction {}

  record RenameEnumValue(String label, String newLabel) implements AlterAction {}
}
