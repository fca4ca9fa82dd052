package dev.quorate.sql.dml;

import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.executor.SpillingList;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stores the events of one queue as the number of a decoder, which stays in memory, and fields. */
final class AfterEventCodec implements SpillingList.Codec<AfterEvent> {
  /** Rebuilds an event from its fields. The events of one trigger or constraint have equal ones. */
  interface Decoder {
    AfterEvent decode(byte[][] fields);
  }

  /** An event's decoder and its fields, of which there are at most four. */
  record EncodedEvent(Decoder decoder, List<byte @Nullable []> fields) {}

  private static final RowCodec CODEC =
      new RowCodec(List.of(Types.INT8, Types.BYTEA, Types.BYTEA, Types.BYTEA, Types.BYTEA));
  private static final int COLUMN_COUNT = 5;

  private final List<Decoder> decoders = new ArrayList<>(0);
  private final Map<Decoder, Long> numbersByDecoder = new HashMap<>();

  @Override
  public long estimateBytes(AfterEvent event) {
    return event.estimateBytes();
  }

  @Override
  public byte[] encode(AfterEvent event) {
    EncodedEvent encoded = event.encode();
    Object[] row = new Object[COLUMN_COUNT];
    row[0] =
        numbersByDecoder.computeIfAbsent(
            encoded.decoder(),
            decoder -> {
              decoders.add(decoder);
              return decoders.size() - 1L;
            });
    System.arraycopy(encoded.fields().toArray(), 0, row, 1, encoded.fields().size());
    return CODEC.encode(row);
  }

  @Override
  public AfterEvent decode(byte[] encoded) {
    Object[] row = CODEC.decode(encoded);
    return decoders
        .get(((Long) row[0]).intValue())
        .decode(Arrays.copyOfRange(row, 1, COLUMN_COUNT, byte[][].class));
  }
}
