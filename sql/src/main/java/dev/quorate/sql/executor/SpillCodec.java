package dev.quorate.sql.executor;

import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Types;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Encodes the rows of a temporary file. The records in one column can have different fields, so
 * each is stored as bytes that start with the number of its type. It is thread-safe.
 */
final class SpillCodec {
  private final RowCodec codec;
  private final int[] recordPositions;
  private final List<RecordType> recordTypes = new CopyOnWriteArrayList<>();

  private record RecordType(int number, DataType type, SpillCodec fields) {}

  SpillCodec(List<DataType> types) {
    recordPositions =
        IntStream.range(0, types.size()).filter(index -> hasRecords(types.get(index))).toArray();
    List<DataType> storedTypes = new ArrayList<>(types);
    for (int position : recordPositions) {
      storedTypes.set(
          position, types.get(position).isArray() ? Types.BYTEA.getArrayType() : Types.BYTEA);
    }
    codec = new RowCodec(storedTypes);
  }

  byte[] encode(Object[] row) {
    return codec.encode(mapRecords(row, this::encodeRecord));
  }

  Object[] decode(byte[] bytes) {
    return mapRecords(codec.decode(bytes), this::decodeRecord);
  }

  private static boolean hasRecords(DataType type) {
    return (type.isArray() ? type.getElementType() : type).is(Types.RECORD);
  }

  private Object[] mapRecords(Object[] row, UnaryOperator<Object> mapper) {
    Object[] result = recordPositions.length == 0 ? row : row.clone();
    for (int position : recordPositions) {
      if (row[position] != null) {
        result[position] =
            row[position] instanceof ArrayValue array
                ? array.mapElements(mapper::apply)
                : mapper.apply(row[position]);
      }
    }
    return result;
  }

  private Object encodeRecord(Object value) {
    RecordValue record = (RecordValue) value;
    RecordType type = registerType(record.type());
    byte[] fields = type.fields().encode(record.values());
    return ByteBuffer.allocate(Integer.BYTES + fields.length)
        .putInt(type.number())
        .put(fields)
        .array();
  }

  private Object decodeRecord(Object value) {
    byte[] bytes = (byte[]) value;
    RecordType type = recordTypes.get(ByteBuffer.wrap(bytes).getInt());
    return new RecordValue(
        type.type(), type.fields().decode(Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length)));
  }

  private synchronized RecordType registerType(DataType type) {
    for (RecordType known : recordTypes) {
      if (known.type().equals(type)) {
        return known;
      }
    }
    SpillCodec fields =
        new SpillCodec(type.getFields().stream().map(DataType.Field::type).toList());
    recordTypes.add(new RecordType(recordTypes.size(), type, fields));
    return recordTypes.getLast();
  }
}
