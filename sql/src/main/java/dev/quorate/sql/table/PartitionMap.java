package dev.quorate.sql.table;

import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.PartitionBound;
import dev.quorate.sql.catalog.PartitionKey;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.type.DataType;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the direct partitions of a table by key. Range and list bounds become intervals of encoded
 * keys, so that pruning is the intersection of an index scan's spans with them.
 */
public final class PartitionMap {
  public static final int NO_PARTITION = -1;

  /** The encoded keys [{@code from}, {@code to}) of the partition {@code oid}. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Interval(byte[] from, byte[] to, int oid) {}

  private final PartitionKey key;
  private final List<DataType> types;
  private final Index keyIndex;
  private final KeyCodec codec;
  private final NavigableMap<byte[], Interval> intervalsByStart =
      new TreeMap<>(Arrays::compareUnsigned);
  private final SortedMap<Integer, SortedMap<Integer, Integer>> oidsByModulusAndRemainder =
      new TreeMap<>();
  private int defaultOid = NO_PARTITION;

  PartitionMap(Table table, List<Table> partitions) {
    key = Objects.requireNonNull(table.partitionKey());
    types = key.keys().stream().map(part -> part.type().getBaseType()).toList();
    keyIndex =
        new Index(
            table.oid(),
            table.schemaOid(),
            table.name(),
            table.oid(),
            table.storageId(),
            Index.Kind.UNIQUE,
            key.keys(),
            List.of(),
            null,
            true,
            null,
            null);
    codec = TableLayout.createKeyCodec(keyIndex);
    for (Table partition : partitions) {
      PartitionBound bound = Objects.requireNonNull(partition.partition()).bound();
      switch (bound) {
        case PartitionBound.Default _ -> defaultOid = partition.oid();
        case PartitionBound.Hash(int modulus, int remainder) ->
            oidsByModulusAndRemainder
                .computeIfAbsent(modulus, _ -> new TreeMap<>())
                .put(remainder, partition.oid());
        default ->
            listIntervals(bound, partition.oid())
                .forEach(interval -> intervalsByStart.put(interval.from, interval));
      }
    }
  }

  /**
   * Returns an index on the partition key, whose spans {@link #selectPartitions} takes. It is in no
   * catalog.
   */
  public Index getKeyIndex() {
    return keyIndex;
  }

  public int getDefaultOid() {
    return defaultOid;
  }

  /** Returns whether {@link #listOids} is in the order of the partitions' rows by the key. */
  public boolean isOrdered() {
    return key.strategy() == PartitionKey.Strategy.RANGE && defaultOid == NO_PARTITION;
  }

  /** Returns the partitions in the order of their bounds, and the default one last. */
  List<Integer> listOids() {
    Set<Integer> oids = new LinkedHashSet<>();
    intervalsByStart.values().forEach(interval -> oids.add(interval.oid));
    oidsByModulusAndRemainder.values().forEach(group -> oids.addAll(group.values()));
    if (defaultOid != NO_PARTITION) {
      oids.add(defaultOid);
    }
    return List.copyOf(oids);
  }

  /** Returns the OID of the partition for the key {@code values}, or {@link #NO_PARTITION}. */
  public int findPartition(Object[] values) {
    if (key.strategy() == PartitionKey.Strategy.HASH) {
      long hash = PartitionHash.hashKey(types, values);
      for (Map.Entry<Integer, SortedMap<Integer, Integer>> group :
          oidsByModulusAndRemainder.entrySet()) {
        Integer oid = group.getValue().get((int) Long.remainderUnsigned(hash, group.getKey()));
        if (oid != null) {
          return oid;
        }
      }
      return NO_PARTITION;
    }
    if (key.strategy() == PartitionKey.Strategy.RANGE && Arrays.asList(values).contains(null)) {
      return defaultOid;
    }
    Interval interval = findInterval(codec.encode(values));
    return interval == null ? defaultOid : interval.oid;
  }

  /**
   * Passes {@code consumer} the partitions that can have keys in [{@code from}, {@code to}), and
   * returns whether no later partition can.
   *
   * @param isPoint whether {@code from} is the only key, and has no null
   */
  public boolean selectPartitions(byte[] from, byte[] to, boolean isPoint, IntConsumer consumer) {
    if (key.strategy() == PartitionKey.Strategy.HASH) {
      if (!isPoint || !types.stream().allMatch(KeyCodec::isDecodable)) {
        listOids().forEach(consumer::accept);
        return false;
      }
      int oid = findPartition(codec.decode(from));
      if (oid != NO_PARTITION) {
        consumer.accept(oid);
      }
      return oid != NO_PARTITION;
    }
    Interval first = findInterval(from);
    // A null in a later column of a range key sorts within an interval, but is outside it.
    boolean isCovered = isPoint || types.size() == 1;
    byte[] coveredEnd = from;
    for (Interval interval :
        intervalsByStart.subMap(first == null ? from : first.from, to).values()) {
      consumer.accept(interval.oid);
      isCovered &= Arrays.compareUnsigned(interval.from, coveredEnd) <= 0;
      coveredEnd = interval.to;
    }
    isCovered &= Arrays.compareUnsigned(coveredEnd, to) >= 0;
    if (!isCovered && defaultOid != NO_PARTITION) {
      consumer.accept(defaultOid);
    }
    return isCovered;
  }

  /** Returns the intervals of a range or list {@code bound}, and none for another. */
  public List<Interval> listIntervals(PartitionBound bound, int oid) {
    return switch (bound) {
      case PartitionBound.Range range ->
          List.of(new Interval(encodeLimit(range.from()), encodeLimit(range.to()), oid));
      case PartitionBound.Values list ->
          list.values().stream()
              .map(value -> encodeLimit(List.of(value)))
              .map(from -> new Interval(from, KeyCodec.getSuccessor(from), oid))
              .toList();
      default -> List.of();
    };
  }

  /** Returns a partition that has keys of {@code bound}, or {@link #NO_PARTITION}. */
  public int findOverlap(PartitionBound bound) {
    if (bound instanceof PartitionBound.Hash(int modulus, int remainder)) {
      for (Map.Entry<Integer, SortedMap<Integer, Integer>> group :
          oidsByModulusAndRemainder.entrySet()) {
        int divisor = Math.min(modulus, group.getKey());
        for (Map.Entry<Integer, Integer> other : group.getValue().entrySet()) {
          if (other.getKey() % divisor == remainder % divisor) {
            return other.getValue();
          }
        }
      }
    }
    for (Interval interval : listIntervals(bound, NO_PARTITION)) {
      Interval first = findInterval(interval.from);
      for (Interval other :
          intervalsByStart
              .subMap(first == null ? interval.from : first.from, interval.to)
              .values()) {
        return other.oid;
      }
    }
    return bound instanceof PartitionBound.Default ? defaultOid : NO_PARTITION;
  }

  /** Returns whether {@code modulus} is a factor or a multiple of each modulus so far. */
  public boolean acceptsModulus(int modulus) {
    return oidsByModulusAndRemainder.keySet().stream()
        .allMatch(other -> other % modulus == 0 || modulus % other == 0);
  }

  private @Nullable Interval findInterval(byte[] encodedKey) {
    Map.Entry<byte[], Interval> floor = intervalsByStart.floorEntry(encodedKey);
    return floor != null && Arrays.compareUnsigned(encodedKey, floor.getValue().to) < 0
        ? floor.getValue()
        : null;
  }

  private byte[] encodeLimit(List<PartitionBound.Datum> datums) {
    Object[] values = new Object[datums.size()];
    for (int index = 0; index < values.length; index++) {
      PartitionBound.Datum datum = datums.get(index);
      if (datum.kind() != PartitionBound.Datum.Kind.VALUE) {
        return datum.kind() == PartitionBound.Datum.Kind.MINVALUE
            ? codec.encode(values, index)
            : codec.encodeNullBoundary(values, index);
      }
      values[index] = datum.decode(types.get(index));
    }
    return codec.encode(values);
  }
}
