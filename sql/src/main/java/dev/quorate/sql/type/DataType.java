package dev.quorate.sql.type;

import static java.util.Objects.requireNonNull;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable SQL type together with its type modifier, such as {@code varchar(10)}. Use {@link
 * #is} to compare types regardless of modifier. Methods that take a value require a non-null one.
 *
 * <p>A domain is its base type with an annotation, so that operators, codecs and the wire protocol
 * see the base type. Only {@link #equals}, the display name and the methods that name domains or
 * declared types tell the two apart.
 */
public final class DataType {
  public static final int NO_TYPMOD = -1;

  /** A field of a record type. */
  public record Field(String name, DataType type) {}

  /** What all modifications of one type share. {@code length} is -1 for a variable length. */
  record Definition(
      int oid,
      int arrayOid,
      String name,
      String displayName,
      TypeCategory category,
      int length,
      Representation representation,
      TypeFormat format) {}

  private record Domain(int oid, int arrayOid, String name, DataType parent) {}

  private final Definition definition;
  private final Representation representation;
  private final int typmod;
  private final @Nullable DataType elementType;
  private final @Nullable Domain domain;

  /** It annotates an expression or a column, and takes no part in {@link #equals}. */
  private final Collation collation;

  DataType(Definition definition, int typmod, @Nullable DataType elementType) {
    this(definition, typmod, elementType, Collation.DEFAULT, null);
  }

  private DataType(
      Definition definition,
      int typmod,
      @Nullable DataType elementType,
      Collation collation,
      @Nullable Domain domain) {
    this.domain = domain;
    this.collation = collation;
    this.definition = definition;
    this.representation = definition.representation();
    this.typmod = typmod;
    this.elementType = elementType;
  }

  /** Returns an enum type. Create a new instance with the same OIDs when its labels change. */
  public static DataType createEnum(int oid, int arrayOid, String name, List<EnumLabel> labels) {
    return new DataType(
        new Definition(
            oid,
            arrayOid,
            name,
            name,
            TypeCategory.ENUM,
            4,
            Representation.ENUM,
            new EnumFormat(name, labels)),
        NO_TYPMOD,
        null);
  }

  /** Returns the type {@code record} with known {@code fields}. */
  public static DataType createRecord(List<Field> fields) {
    return new DataType(
        new Definition(
            2249,
            2287,
            "record",
            "record",
            TypeCategory.PSEUDO,
            -1,
            Representation.RECORD,
            RecordFormat.createAnonymous(fields)),
        NO_TYPMOD,
        null);
  }

  /** Returns a named row type. An element of {@code columns} is null if it has been dropped. */
  public static DataType createComposite(
      int oid, int arrayOid, String name, List<@Nullable Field> columns) {
    return new DataType(
        new Definition(
            oid,
            arrayOid,
            name,
            name,
            TypeCategory.COMPOSITE,
            -1,
            Representation.RECORD,
            RecordFormat.createNamed(columns)),
        NO_TYPMOD,
        null);
  }

  /** Returns a domain over {@code parent}. Its constraints are those of the catalog in use. */
  public static DataType createDomain(int oid, int arrayOid, String name, DataType parent) {
    return new DataType(
        parent.definition,
        parent.typmod,
        parent.elementType,
        parent.collation,
        new Domain(oid, arrayOid, name, parent));
  }

  /** Returns the OID of the type, or of the base type of a domain. */
  public int getOid() {
    return definition.oid();
  }

  /** Returns the OID by which the catalog knows the type, which may be a domain. */
  public int getDeclaredOid() {
    return domain == null ? definition.oid() : domain.oid();
  }

  /** Is {@link #getName} for the type that {@link #getDeclaredOid} identifies. */
  public String getDeclaredName() {
    return domain == null ? definition.name() : domain.name();
  }

  /** Is {@link #getTypmod}, but a domain has no modifier of its own. */
  public int getDeclaredTypmod() {
    return domain == null ? typmod : NO_TYPMOD;
  }

  public boolean isDomain() {
    return domain != null;
  }

  /** Returns the type under all levels of domains. */
  public DataType getBaseType() {
    return domain == null ? this : new DataType(definition, typmod, elementType, collation, null);
  }

  /** Returns the element type if this is the array type of another, and otherwise this type. */
  public DataType stripArray() {
    return isSubarray() ? getElementType() : this;
  }

  /** Returns whether this is {@code record} or a composite type. */
  public boolean isRow() {
    return representation == Representation.RECORD;
  }

  /** Returns whether this is the row type of a relation, or one of {@code CREATE TYPE AS}. */
  public boolean isComposite() {
    return definition.category() == TypeCategory.COMPOSITE;
  }

  /** Returns whether this is a range type, and not a multirange type. */
  public boolean isRange() {
    return definition.format() instanceof RangeFormat;
  }

  public boolean isMultirange() {
    return definition.format() instanceof MultirangeFormat;
  }

  /** Returns the type of the bounds of a range or multirange type. */
  public DataType getSubtype() {
    return getRangeFamily().subtype();
  }

  public RangeFamily getRangeFamily() {
    return (definition.format() instanceof MultirangeFormat format
            ? format.rangeFormat()
            : (RangeFormat) definition.format())
        .family();
  }

  /** Returns whether the releases of cluster version 3 lack this type. */
  public boolean needsVersion4() {
    return contains(part -> !Version3Types.contains(part));
  }

  /** Returns the types of which this one is directly made. */
  public List<DataType> listComponents() {
    if (domain != null) {
      return List.of(domain.parent());
    }
    if (representation == Representation.RANGE) {
      return List.of(getSubtype());
    }
    return elementType != null
        ? List.of(elementType)
        : getFields().stream().map(Field::type).toList();
  }

  /**
   * Returns the number of fields of the rows in this type, at all depths, without visiting them.
   */
  int countNestedFields() {
    if (definition.format() instanceof RecordFormat format) {
      return format.nestedFieldCount();
    }
    if (elementType != null) {
      return elementType.countNestedFields();
    }
    return representation == Representation.RANGE ? getSubtype().countNestedFields() : 0;
  }

  /** Returns whether this type or a component at any depth satisfies {@code test}. */
  public boolean contains(Predicate<DataType> test) {
    return test.test(this)
        || listComponents().stream().anyMatch(component -> component.contains(test));
  }

  /** Returns {@code value}, which may be null, or throws if this is a domain that excludes it. */
  public @Nullable Object checkDomain(@Nullable Object value, TypeContext context) {
    if (domain != null) {
      context.checkDomain(domain.oid(), value);
    }
    return value;
  }

  /** Returns the OID of the array type, or 0 if there is none. */
  public int getArrayOid() {
    return domain == null ? definition.arrayOid() : domain.arrayOid();
  }

  /** Returns pg_type.typname, such as {@code int4} or {@code _text}. */
  public String getName() {
    return definition.name();
  }

  /** Returns the SQL name without the modifier, such as {@code character varying[]}. */
  public String getDisplayName() {
    return domain == null ? definition.displayName() : domain.name();
  }

  public TypeCategory getCategory() {
    return definition.category();
  }

  /** Returns pg_type.typlen, which RowDescription also reports. */
  public int getLength() {
    return definition.length();
  }

  public Representation getRepresentation() {
    return representation;
  }

  /** Returns the modifier in PostgreSQL's encoding, or {@link #NO_TYPMOD}. */
  public int getTypmod() {
    return typmod;
  }

  /** Returns whether overload resolution favors this type within its category. */
  public boolean isPreferred() {
    return is(Types.TEXT)
        || is(Types.FLOAT8)
        || is(Types.OID)
        || is(Types.BOOL)
        || is(Types.INET)
        || is(Types.VARBIT)
        || is(Types.TIMESTAMPTZ)
        || is(Types.INTERVAL);
  }

  /** Returns whether {@code other} is the same type, ignoring modifiers. */
  public boolean is(DataType other) {
    return definition.oid() == other.definition.oid();
  }

  /** Returns whether values are arrays. This includes int2vector and oidvector. */
  public boolean isArray() {
    return elementType != null;
  }

  /** Returns whether this is a floating-point type, or an array of one. */
  public boolean hasFloats() {
    return (isArray() ? getElementType() : this).getRepresentation() == Representation.DOUBLE;
  }

  /** Returns whether this is smallint, integer or bigint. */
  public boolean isInteger() {
    return is(Types.INT4) || is(Types.INT8) || is(Types.INT2);
  }

  /** Returns whether values can be sorted, grouped and indexed. Those of json cannot. */
  public boolean isComparable() {
    return elementType != null
        ? elementType.isComparable()
        : !is(Types.JSON)
            && !is(Types.VOID)
            && getFields().stream().allMatch(field -> field.type().isComparable());
  }

  /** Returns the element type of an array type. */
  public DataType getElementType() {
    return requireNonNull(elementType, "elementType");
  }

  /** Returns whether an array of such values has one more dimension. A vector is one element. */
  public boolean isSubarray() {
    return isArray() && getArrayOid() == 0;
  }

  /** Returns the type of arrays of this type, which is this type if {@link #isSubarray}. */
  public DataType getArrayType() {
    if (isSubarray()) {
      return this;
    }
    if (getArrayOid() == 0) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "could not find array type for data type " + getDisplayName());
    }
    return new DataType(
        new Definition(
            getArrayOid(),
            0,
            "_" + getDeclaredName(),
            getDisplayName() + "[]",
            TypeCategory.ARRAY,
            -1,
            Representation.ARRAY,
            new ArrayFormat(withoutTypmod())),
        getDeclaredTypmod(),
        this);
  }

  /**
   * Returns whether {@code other}, a version of this type, has the same fields at every depth.
   * {@link #equals} ignores those of a composite type.
   */
  public boolean hasSameFields(DataType other) {
    if (isArray() && other.isArray()) {
      return getElementType().hasSameFields(other.getElementType());
    }
    if (!(definition.format() instanceof RecordFormat format)) {
      return true;
    }
    List<Field> fields = format.fields();
    return format.equals(other.definition.format())
        && IntStream.range(0, fields.size())
            .allMatch(index ->
                fields.get(index).type().hasSameFields(other.getFields().get(index).type()));
  }

  /** Returns the fields of a record type; empty for other types and where they are unknown. */
  public List<Field> getFields() {
    return definition.format() instanceof RecordFormat format ? format.fields() : List.of();
  }

  /** Returns the index of the first of {@link #getFields} that is called {@code name}, or -1. */
  public int findField(String name) {
    return getFields().stream().map(Field::name).toList().indexOf(name);
  }

  /** Returns the storage position of each of {@link #getFields}, which skips dropped columns. */
  public List<Integer> getFieldPositions() {
    return ((RecordFormat) definition.format()).positions();
  }

  /** Returns the labels of an enum type in sort order; empty for other types. */
  public List<EnumLabel> getEnumLabels() {
    return definition.format() instanceof EnumFormat format ? format.getLabels() : List.of();
  }

  /** Returns this type with {@code newTypmod}, in PostgreSQL's encoding. A domain keeps its own. */
  public DataType withTypmod(int newTypmod) {
    return newTypmod == typmod || domain != null
        ? this
        : new DataType(
            definition,
            newTypmod,
            elementType == null ? null : elementType.withTypmod(newTypmod),
            collation,
            null);
  }

  /** Returns whether this is a string type or an array of one. */
  public boolean isCollatable() {
    return (elementType == null ? this : elementType).getCategory() == TypeCategory.STRING;
  }

  public Collation getCollation() {
    return (elementType == null ? this : elementType).is(Types.NAME)
        ? collation.combine(Collation.C)
        : collation;
  }

  /** Returns whether the collation is C although that is not the default of the type. */
  public boolean hasDeclaredCollation() {
    return collation == Collation.C;
  }

  public DataType withCollation(Collation newCollation) {
    return newCollation == getCollation()
        ? this
        : new DataType(definition, typmod, elementType, newCollation, domain);
  }

  public DataType withoutTypmod() {
    return withTypmod(NO_TYPMOD);
  }

  /**
   * Returns this type with the {@code modifiers} written after its name, such as [10, 2] for {@code
   * numeric(10, 2)}. For interval they are the bit mask of its fields and, optionally, the
   * precision.
   */
  public DataType withModifiers(List<Integer> modifiers) {
    if (modifiers.isEmpty()) {
      return this;
    }
    if (stripArray().isDomain()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "type modifier is not allowed for type \"" + getDisplayName() + "\"");
    }
    DataType scalar = elementType == null ? this : elementType;
    return withTypmod(scalar.definition.format().encodeTypmod(getName(), modifiers));
  }

  /** Parses the text format and applies the modifier as an assignment does. */
  public Object parseText(String text, TypeContext context) {
    return completeInput(definition.format().parseText(text, this, context), context);
  }

  public String formatText(Object value, TypeContext context) {
    return definition.format().formatText(value, context);
  }

  /** Parses all remaining bytes of the big-endian {@code input} and applies the modifier. */
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    Object value;
    try {
      value = definition.format().parseBinary(input, this, context);
    } catch (BufferUnderflowException e) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message");
    }
    if (input.hasRemaining()) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "incorrect binary data format for type " + getDisplayName());
    }
    return completeInput(value, context);
  }

  private Object completeInput(Object parsed, TypeContext context) {
    Object value = applyTypmod(parsed, false);
    checkDomain(value, context);
    return value;
  }

  public byte[] formatBinary(Object value) {
    return formatBinary(value, Encoding.UTF8);
  }

  /** Returns the binary format in which any text has {@code encoding}. */
  public byte[] formatBinary(Object value, Encoding encoding) {
    return definition.format().formatBinary(value, encoding);
  }

  /** Returns {@code value} as the client of {@code context} receives it. */
  public byte[] encodeValue(Object value, boolean isBinary, TypeContext context) {
    Encoding encoding = context.getClientEncoding();
    return isBinary ? formatBinary(value, encoding) : encoding.encode(formatText(value, context));
  }

  /** Is the inverse of {@link #encodeValue}. */
  public Object decodeValue(byte[] bytes, boolean isBinary, TypeContext context) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    return isBinary
        ? parseBinary(input, context)
        : parseText(context.getClientEncoding().decode(input), context);
  }

  /** Rounds, pads or checks {@code value}. Only an explicit cast truncates a string. */
  public Object applyTypmod(Object value, boolean isExplicitCast) {
    if (typmod < 0) {
      return value;
    }
    DataType element = elementType;
    return element == null
        ? definition.format().applyTypmod(value, typmod, isExplicitCast)
        : ((ArrayValue) value).mapElements(item -> element.applyTypmod(item, isExplicitCast));
  }

  /** Compares two values in ORDER BY order. */
  public int compare(Object left, Object right) {
    return representation == Representation.LONG
        ? Long.compare((Long) left, (Long) right)
        : Values.compare(this, left, right);
  }

  /** Returns a hash code that is equal for values that {@link #compare} equal. */
  public int hash(Object value) {
    return representation == Representation.LONG
        ? Long.hashCode((Long) value)
        : Values.hash(this, value);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DataType type
        && is(type)
        && typmod == type.typmod
        && getDeclaredOid() == type.getDeclaredOid()
        && (isComposite() || getFields().equals(type.getFields()))
        && Objects.equals(elementType, type.elementType);
  }

  @Override
  public int hashCode() {
    return 31 * getOid() + typmod;
  }

  /** Returns the SQL name with the modifier, as {@code format_type} does. */
  @Override
  public String toString() {
    if (getDeclaredTypmod() < 0) {
      return getDisplayName();
    }
    return elementType != null
        ? elementType + "[]"
        : definition.format().formatTypmod(getDisplayName(), typmod);
  }
}
