package dev.quorate.sql.catalog;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RangeFamily;
import java.util.List;
import java.util.stream.Stream;

/**
 * One of the two types that {@code CREATE TYPE ... AS RANGE} makes.
 *
 * @param partner the other one
 * @param constructorOids the routines that are named after this type
 */
public record RangeType(
    int oid,
    int arrayOid,
    int schemaOid,
    String name,
    int ownerOid,
    DataType subtype,
    boolean multirange,
    RangeFamily.Identity partner,
    List<Integer> constructorOids)
    implements UserType {
  /** The language of the constructors. */
  public static final String LANGUAGE = "internal";

  @Override
  public DataType toDataType() {
    RangeFamily.Identity own = new RangeFamily.Identity(oid, arrayOid, name);
    return multirange
        ? new RangeFamily(subtype, false, partner, own).multirange()
        : new RangeFamily(subtype, false, own, partner).range();
  }

  @Override
  public List<DataType> listUsedTypes() {
    return List.of(subtype);
  }

  @Override
  public RangeType withIdentity(int newSchemaOid, String newName, int newOwnerOid) {
    return new RangeType(
        oid,
        arrayOid,
        newSchemaOid,
        newName,
        newOwnerOid,
        subtype,
        multirange,
        partner,
        constructorOids);
  }

  /** Returns the objects that exist only with this type. */
  public List<Integer> listMemberOids() {
    return multirange
        ? constructorOids
        : Stream.concat(Stream.of(partner.oid()), constructorOids.stream()).toList();
  }
}
