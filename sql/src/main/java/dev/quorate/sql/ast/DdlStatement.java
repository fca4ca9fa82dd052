package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that changes the catalog. Where a role is expected, {@code PUBLIC} is {@code public},
 * and the keywords for a role are {@link #CURRENT_USER} and {@link #SESSION_USER}.
 */
public sealed interface DdlStatement extends Statement {
  /** Stands for the current role. It is not a valid identifier, so no role has this name. */
  String CURRENT_USER = "";

  /**
   * Stands for the session's user, whatever SET ROLE has done. No identifier has this character.
   */
  String SESSION_USER = "\0";

  /** The name of each constant is its keyword. */
  enum ObjectKind {
    TABLE,
    INDEX,
    VIEW,
    MATERIALIZED_VIEW,
    SEQUENCE,
    SCHEMA,
    TYPE,
    DOMAIN,
    EXTENSION,
    ROLE,
    DATABASE,
    COLUMN,
    CONSTRAINT,
    FUNCTION,
    PROCEDURE,
    AGGREGATE,
    /** A function, a procedure or an aggregate. */
    ROUTINE;

    public boolean isRoutine() {
      return this == FUNCTION || this == PROCEDURE || this == AGGREGATE || this == ROUTINE;
    }

    @Override
    public String toString() {
      return name().replace('_', ' ');
    }
  }

  /** A statement of a family that has its own file and executor. */
  non-sealed interface Extended extends DdlStatement {
    /** Returns the command tag. */
    String getCommand();
  }

  enum Persistence {
    PERMANENT,
    UNLOGGED,
    TEMPORARY
  }

  /** What happens to a temporary table when a transaction commits. */
  enum OnCommit {
    PRESERVE_ROWS,
    DELETE_ROWS,
    DROP
  }

  /** What follows the columns of a new table. */
  record TableOptions(
      List<Option> storageOptions,
      @Nullable OnCommit onCommit,
      PartitionClause.@Nullable Key partitionKey) {}

  enum LikeOption {
    COMMENTS,
    COMPRESSION,
    CONSTRAINTS,
    DEFAULTS,
    GENERATED,
    IDENTITY,
    INDEXES,
    STATISTICS,
    STORAGE
  }

  /** {@code LIKE source}, written after {@code precedingColumnCount} column definitions. */
  record Like(QualifiedName source, List<LikeOption> options, int precedingColumnCount) {}

  /** {@code CREATE TABLE}; {@code constraints} excludes those that are written on a column. */
  record CreateTable(
      QualifiedName name,
      boolean ifNotExists,
      Persistence persistence,
      List<ColumnDefinition> columns,
      List<Like> likes,
      List<TableConstraint> constraints,
      TableOptions options,
      PartitionClause.@Nullable Parent parent)
      implements DdlStatement {}

  record CreateTableAs(
      QualifiedName name,
      boolean ifNotExists,
      Persistence persistence,
      List<String> columnNames,
      @Nullable OnCommit onCommit,
      Query query,
      boolean withData)
      implements DdlStatement {}

  /**
   * {@code CREATE INDEX}; {@code method} defaults to {@code btree}. A key without an operator class
   * has the empty string in {@code operatorClasses}.
   */
  record CreateIndex(
      @Nullable String name,
      boolean ifNotExists,
      boolean unique,
      boolean concurrently,
      QualifiedName table,
      String method,
      List<SortKey> keys,
      List<String> operatorClasses,
      List<String> includedColumns,
      boolean nullsNotDistinct,
      @Nullable Expr where)
      implements DdlStatement {}

  record CreateView(
      QualifiedName name,
      boolean orReplace,
      List<String> columnNames,
      List<Option> options,
      Query query)
      implements DdlStatement {}

  record CreateSequence(
      QualifiedName name,
      boolean ifNotExists,
      Persistence persistence,
      List<SequenceOption> options)
      implements DdlStatement {}

  record CreateSchema(String name, boolean ifNotExists, @Nullable String owner)
      implements DdlStatement {}

  record CreateEnum(QualifiedName name, List<String> labels) implements DdlStatement {}

  record CreateComposite(QualifiedName name, List<ColumnDefinition> attributes)
      implements DdlStatement {}

  record CreateRange(
      QualifiedName name,
      TypeName subtype,
      @Nullable QualifiedName multirangeName,
      @Nullable QualifiedName differenceFunction)
      implements DdlStatement {}

  /** {@code CREATE DOMAIN}; {@code value} has the base type and the clauses. */
  record CreateDomain(QualifiedName name, ColumnDefinition value) implements DdlStatement {}

  /**
   * {@code CREATE ROLE} or {@code CREATE USER}, which implies {@code login}.
   *
   * @param options {@code superuser}, {@code createdb}, {@code createrole}, {@code inherit}, {@code
   *     login}, {@code replication} and {@code bypassrls}, as Booleans; {@code password}, null for
   *     {@code PASSWORD NULL}; {@code connection_limit}; {@code valid_until}; and the lists {@code
   *     in_role}, {@code role} and {@code admin}
   */
  record CreateRole(String name, List<Option> options) implements DdlStatement {}

  /** {@code ALTER ROLE}, with the options of {@link CreateRole}. */
  record AlterRole(String name, List<Option> options) implements DdlStatement {}

  /**
   * {@code ALTER ROLE} or {@code ALTER DATABASE}, as {@code kind} says, with SET or RESET.
   *
   * @param role null for all roles
   * @param database null for all databases
   * @param name in lower case, and null for {@code RESET ALL}
   * @param values empty to reset
   */
  record AlterSettings(
      ObjectKind kind,
      @Nullable String role,
      @Nullable String database,
      @Nullable String name,
      List<String> values)
      implements DdlStatement {}

  /** {@code ALTER kind name}. Only a table has more than one action. */
  record Alter(ObjectKind kind, QualifiedName name, boolean ifExists, List<AlterAction> actions)
      implements DdlStatement {}

  record Drop(
      ObjectKind kind,
      List<QualifiedName> names,
      boolean ifExists,
      boolean cascade,
      boolean concurrently)
      implements DdlStatement {}

  /** {@code CREATE EXTENSION}; the version has no effect. */
  record CreateExtension(String name, boolean ifNotExists, @Nullable String schema)
      implements DdlStatement {}

  record DropOwned(List<String> roles, boolean cascade) implements DdlStatement {}

  record ReassignOwned(List<String> roles, String newOwner) implements DdlStatement {}

  /** {@code REINDEX} of a table or an index. */
  record Reindex(ObjectKind kind, QualifiedName name, boolean concurrently)
      implements DdlStatement {}

  /**
   * {@code CLUSTER}. Rows stay in the order of the primary key, so it only checks its arguments.
   */
  record Cluster(@Nullable QualifiedName table, @Nullable String index) implements DdlStatement {}

  record CreateMaterializedView(CreateTableAs definition) implements DdlStatement {}

  record RefreshMaterializedView(QualifiedName name, boolean concurrently, boolean withData)
      implements DdlStatement {}

  record Truncate(List<QualifiedName> tables, boolean restartIdentity, boolean cascade)
      implements DdlStatement {}

  /**
   * {@code COMMENT ON}. For a column or constraint, {@code name} is its table or domain and {@code
   * member} is its own name. A null {@code text} removes the comment.
   */
  record Comment(
      ObjectKind kind, QualifiedName name, @Nullable String member, @Nullable String text)
      implements DdlStatement {}

  /**
   * {@code GRANT} or {@code REVOKE} of privileges.
   *
   * @param privileges lower-case keywords; empty for {@code ALL}, or if there are only {@code
   *     columnPrivileges}
   * @param allInSchema whether {@code objects} are schemas, as in {@code ALL TABLES IN SCHEMA}
   */
  record Grant(
      boolean revoke,
      List<String> privileges,
      List<ColumnPrivilege> columnPrivileges,
      ObjectKind kind,
      boolean allInSchema,
      List<QualifiedName> objects,
      List<String> grantees,
      boolean grantOption)
      implements DdlStatement {}

  /** {@code privileges (columns)}; no privileges stand for {@code ALL}. */
  record ColumnPrivilege(List<String> privileges, List<String> columns) {}

  /** {@code ALTER DEFAULT PRIVILEGES}; the objects of {@code grant} are those of IN SCHEMA. */
  record AlterDefaultPrivileges(List<String> roles, Grant grant) implements DdlStatement {}

  /** {@code GRANT} or {@code REVOKE} of membership in {@code roles}. */
  record GrantRole(
      boolean revoke,
      List<String> roles,
      List<String> grantees,
      boolean adminOption,
      boolean isAlterGroup)
      implements DdlStatement {}
}
