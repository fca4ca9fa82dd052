package dev.quorate.sql.catalog;

import dev.quorate.sql.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type made by {@code CREATE DOMAIN}.
 *
 * @param baseType may be a domain itself
 * @param defaultValue the SQL text of the default
 */
public record DomainType(
    int oid,
    int arrayOid,
    int schemaOid,
    String name,
    int ownerOid,
    DataType baseType,
    boolean notNull,
    @Nullable String defaultValue,
    List<Constraint.Check> checks)
    implements UserType {
  /** The name by which a check refers to the tested value. */
  public static final String VALUE_NAME = "value";

  @Override
  public DataType toDataType() {
    return DataType.createDomain(oid, arrayOid, name, baseType);
  }

  @Override
  public List<DataType> listUsedTypes() {
    return List.of(baseType);
  }

  @Override
  public DomainType withIdentity(int newSchemaOid, String newName, int newOwnerOid) {
    return new DomainType(
        oid, arrayOid, newSchemaOid, newName, newOwnerOid, baseType, notNull, defaultValue, checks);
  }

  /** Returns the rules as a table of one column, for the code that handles stored expressions. */
  public Table toTable() {
    Column value =
        Column.of(VALUE_NAME, baseType)
            .withNotNull(notNull)
            .withGeneration(Column.Generation.NONE, defaultValue);
    return Table.createTransient(oid, schemaOid, name, List.of(value))
        .withConstraints(List.copyOf(checks));
  }

  /** Is the inverse of {@link #toTable}. */
  public DomainType withRules(Table table) {
    Column value = table.columns().getFirst();
    return new DomainType(
        oid,
        arrayOid,
        schemaOid,
        name,
        ownerOid,
        baseType,
        value.notNull(),
        value.expression(),
        table.getConstraints(Constraint.Check.class));
  }
}
