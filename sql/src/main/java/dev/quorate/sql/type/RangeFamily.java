package dev.quorate.sql.type;

/**
 * A range type together with its multirange type.
 *
 * @param isDiscrete whether a range has the canonical form {@code [a,b)}
 */
public record RangeFamily(
    DataType subtype, boolean isDiscrete, Identity rangeIdentity, Identity multirangeIdentity) {
  /** What the catalog knows one of the two types by. */
  public record Identity(int oid, int arrayOid, String name) {}

  public DataType range() {
    return createType(rangeIdentity, new RangeFormat(this));
  }

  public DataType multirange() {
    return createType(multirangeIdentity, new MultirangeFormat(new RangeFormat(this)));
  }

  private static DataType createType(Identity identity, TypeFormat format) {
    return new DataType(
        new DataType.Definition(
            identity.oid(),
            identity.arrayOid(),
            identity.name(),
            identity.name(),
            TypeCategory.RANGE,
            -1,
            Representation.RANGE,
            format),
        DataType.NO_TYPMOD,
        null);
  }
}
