package dev.quorate.sql.catalog;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes catalog records as a format version, a kind and JSON. The JSON has the names of the
 * records' components, so renaming a component changes the format.
 */
final class CatalogCodec {
  /** Versions 1 to 3 have one layout; a higher one only made earlier releases refuse the record. */
  private static final int FORMAT_VERSION = 1;

  /** That of {@link UpgradeState}, so that releases without a cluster version read no catalog. */
  private static final int VERSIONED_FORMAT_VERSION = 3;

  /**
   * From cluster version 4, this and a database's OID precede the record of an object that belongs
   * to a database other than the default one.
   */
  private static final byte DATABASE_FORMAT_VERSION = 4;

  private static final int DATABASE_HEADER_LENGTH = 1 + Integer.BYTES;
  private static final int HEADER_LENGTH = 2;

  /**
   * Precedes the JSON of {@link TimeZoneData}. The first builds of cluster version 3 lack that
   * kind, so this is an empty list of comments to them, after which they stop reading.
   */
  private static final byte[] TIME_ZONE_HEADER = {VERSIONED_FORMAT_VERSION, 6, '[', ']'};

  /** A kind is stored as its index here, so new kinds go last. */
  private static final List<Class<?>> KINDS =
      List.of(
          Schema.class,
          Role.class,
          EnumType.class,
          Table.class,
          ViewDefinition.class,
          Sequence.class,
          Comment[].class,
          DatabaseDefinition.class,
          DefaultPrivileges.class,
          UpgradeState.class,
          SettingDefaults.class,
          TimeZoneData.class,
          CompositeType.class,
          DomainType.class,
          RoutineDefinition.class,
          InstalledExtension.class,
          RangeType.class,
          Trigger.class,
          Publication.class,
          PublicationMember.class,
          ReplicaIdentity.class,
          Subscription.class,
          Policy.class);

  private static final List<Collation> COLLATIONS =
      List.of(Collation.DEFAULT, Collation.C, Collation.UNICODE);

  /** It must read all that it can write. {@link CatalogStore#MAX_SIZE_BYTES} is the limit. */
  private static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxStringLength(Integer.MAX_VALUE)
                          .maxNameLength(Integer.MAX_VALUE)
                          .build())
                  .build())
          .annotationIntrospector(new ComponentsOnly())
          .addModule(
              new SimpleModule()
                  .addSerializer(DataType.class, new TypeSerializer())
                  .addDeserializer(DataType.class, new TypeDeserializer()))
          .build();

  private CatalogCodec() {}

  static byte[] encode(Object record) {
    return encode(DatabaseDefinition.DEFAULT_OID, record);
  }

  static byte[] encode(int databaseOid, Object record) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    if (databaseOid != DatabaseDefinition.DEFAULT_OID) {
      output.writeBytes(
          ByteBuffer.allocate(DATABASE_HEADER_LENGTH)
              .put(DATABASE_FORMAT_VERSION)
              .putInt(databaseOid)
              .array());
    }
    if (record instanceof TimeZoneData) {
      output.writeBytes(TIME_ZONE_HEADER);
    } else {
      output.write(record instanceof UpgradeState ? VERSIONED_FORMAT_VERSION : FORMAT_VERSION);
      output.write(KINDS.indexOf(record.getClass()));
    }
    try {
      MAPPER.writeValue(output, record);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /** Returns the JSON of {@code object}, or a missing node for null. */
  static JsonNode toTree(@Nullable CatalogObject object) {
    return object == null ? MissingNode.getInstance() : MAPPER.valueToTree(object);
  }

  /** Is the inverse of {@link #toTree}; the types are those of {@link #decode}. */
  static <T> T fromTree(JsonNode tree, Class<T> kind, Catalog types) {
    try {
      return MAPPER.readerFor(kind).withAttribute(Catalog.class, types).readValue(tree);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static int getDatabaseOid(byte[] encoded) {
    return encoded[0] == DATABASE_FORMAT_VERSION
        ? ByteBuffer.wrap(encoded).getInt(1)
        : DatabaseDefinition.DEFAULT_OID;
  }

  static Class<?> getKind(byte[] encoded) {
    if (encoded[0] == DATABASE_FORMAT_VERSION) {
      return KINDS.get(encoded[DATABASE_HEADER_LENGTH + 1]);
    }
    if (encoded[0] < FORMAT_VERSION || encoded[0] > VERSIONED_FORMAT_VERSION) {
      throw new IllegalStateException(
          "catalog format version is "
              + encoded[0]
              + "; expected at most "
              + DATABASE_FORMAT_VERSION);
    }
    return hasTimeZoneHeader(encoded) ? TimeZoneData.class : KINDS.get(encoded[1]);
  }

  /** Real comments always have {@link #FORMAT_VERSION}. */
  private static boolean hasTimeZoneHeader(byte[] encoded) {
    return Arrays.equals(encoded, 0, HEADER_LENGTH, TIME_ZONE_HEADER, 0, HEADER_LENGTH);
  }

  /**
   * Decodes a record, whose columns' types are those of {@code types}. A type that is missing there
   * becomes a placeholder with its OID; see {@link Catalog#hasTypesOf}.
   */
  static Object decode(byte[] encoded, Catalog types) {
    int offset =
        hasTimeZoneHeader(encoded)
            ? TIME_ZONE_HEADER.length
            : HEADER_LENGTH + (encoded[0] == DATABASE_FORMAT_VERSION ? DATABASE_HEADER_LENGTH : 0);
    try {
      return MAPPER
          .readerFor(getKind(encoded))
          .withAttribute(Catalog.class, types)
          .readValue(encoded, offset, encoded.length - offset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Keeps a record's derived getters out of its encoding. */
  private static final class ComponentsOnly extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public boolean hasIgnoreMarker(AnnotatedMember member) {
      return member instanceof AnnotatedMethod method
          && !(method.getDeclaringClass().isRecord()
              && Arrays.stream(method.getDeclaringClass().getRecordComponents())
                  .anyMatch(component -> component.getName().equals(method.getName())));
    }
  }

  private static final class TypeSerializer extends JsonSerializer<DataType> {
    @Override
    public void serialize(DataType type, JsonGenerator output, SerializerProvider provider)
        throws IOException {
      // A third element is the number of a collation. Releases that do not know it ignore it.
      boolean hasCollation =
          type.hasDeclaredCollation() || type.getCollation() == Collation.UNICODE;
      output.writeArray(
          new int[] {
            type.getDeclaredOid(), type.getDeclaredTypmod(), COLLATIONS.indexOf(type.getCollation())
          },
          0,
          hasCollation ? 3 : 2);
    }
  }

  private static final class TypeDeserializer extends JsonDeserializer<DataType> {
    @Override
    public DataType deserialize(JsonParser input, DeserializationContext context)
        throws IOException {
      int[] oidAndTypmod = context.readValue(input, int[].class);
      DataType type = ((Catalog) context.getAttribute(Catalog.class)).findType(oidAndTypmod[0]);
      if (type == null && oidAndTypmod[0] >= Catalog.FIRST_USER_OID) {
        type = DataType.createEnum(oidAndTypmod[0], 0, "dropped type", List.of());
      }
      DataType modified =
          Objects.requireNonNull(type, "type " + oidAndTypmod[0]).withTypmod(oidAndTypmod[1]);
      return oidAndTypmod.length > 2
          ? modified.withCollation(COLLATIONS.get(oidAndTypmod[2]))
          : modified;
    }
  }
}
