package dev.quorate.sql.catalog;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.quorate.sql.type.DataType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Encodes catalog records as a format version, a kind and JSON. The JSON has the names of the
 * records' components, so renaming a component changes the format.
 */
final class CatalogCodec {
  private static final int FORMAT_VERSION = 1;

  /**
   * Adds {@link Index#deferral} and {@link DefaultPrivileges}. Only a record that needs it has this
   * version, so that during a rolling upgrade older nodes read all others.
   */
  private static final int EXTENDED_FORMAT_VERSION = 2;

  private static final int HEADER_LENGTH = 2;

  /** A kind is stored as its index here, so new kinds go last. */
  private static final List<Class<?>> KINDS =
      List.of(
          Schema.class,
          Role.class,
          EnumType.class,
          Table.class,
          View.class,
          Sequence.class,
          Comment[].class,
          Database.class,
          DefaultPrivileges.class);

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .annotationIntrospector(new ComponentsOnly())
          .addModule(
              new SimpleModule()
                  .addSerializer(DataType.class, new TypeSerializer())
                  .addDeserializer(DataType.class, new TypeDeserializer()))
          .build();

  private CatalogCodec() {}

  static byte[] encode(Object record) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    boolean isExtended =
        record instanceof DefaultPrivileges
            || (record instanceof Table table
                && table.indexes().stream().anyMatch(index -> index.deferral() != null));
    output.write(isExtended ? EXTENDED_FORMAT_VERSION : FORMAT_VERSION);
    output.write(KINDS.indexOf(record.getClass()));
    try {
      MAPPER.writeValue(output, record);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  static Class<?> getKind(byte[] encoded) {
    if (encoded[0] < FORMAT_VERSION || encoded[0] > EXTENDED_FORMAT_VERSION) {
      throw new IllegalStateException(
          "catalog format version is "
              + encoded[0]
              + "; expected at most "
              + EXTENDED_FORMAT_VERSION);
    }
    return KINDS.get(encoded[1]);
  }

  /** Decodes a record, whose columns' types are those of {@code types}. */
  static Object decode(byte[] encoded, Catalog types) {
    try {
      return MAPPER
          .readerFor(getKind(encoded))
          .withAttribute(Catalog.class, types)
          .readValue(encoded, HEADER_LENGTH, encoded.length - HEADER_LENGTH);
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
      output.writeArray(new int[] {type.getOid(), type.getTypmod()}, 0, 2);
    }
  }

  private static final class TypeDeserializer extends JsonDeserializer<DataType> {
    @Override
    public DataType deserialize(JsonParser input, DeserializationContext context)
        throws IOException {
      int[] oidAndTypmod = context.readValue(input, int[].class);
      DataType type = ((Catalog) context.getAttribute(Catalog.class)).findType(oidAndTypmod[0]);
      return Objects.requireNonNull(type, "type " + oidAndTypmod[0]).withTypmod(oidAndTypmod[1]);
    }
  }
}
