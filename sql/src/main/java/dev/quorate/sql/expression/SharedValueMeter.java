package dev.quorate.sql.expression;

import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Values;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Estimates the heap size of values that may share elements, fields or jsonb nodes. */
final class SharedValueMeter {
  /** A smaller value is not worth a search for its other references. */
  private static final int MIN_SHARED_BYTES = 256;

  private static final int CONTAINER_BYTES = 64;
  private static final int REFERENCE_BYTES = 4;

  private final Set<Object> counted = Collections.newSetFromMap(new IdentityHashMap<>(4));

  /** Returns the size of the parts of {@code value} that no earlier call has counted. */
  long measureValue(@Nullable Object value) {
    return switch (value) {
      case ArrayValue array -> measureElements(array.elements());
      case RecordValue record -> measureElements(record.values());
      case Jsonb json -> measureNode(json, json.estimateBytesWithoutChildren(), json.getChildren());
      case null -> 0;
      default -> measureNode(value, Values.estimateBytes(value), List.of());
    };
  }

  private long measureElements(Object[] elements) {
    return measureNode(
        elements,
        CONTAINER_BYTES + (long) REFERENCE_BYTES * elements.length,
        Arrays.asList(elements));
  }

  private long measureNode(Object node, long ownBytes, Collection<?> children) {
    if (children.isEmpty() && ownBytes < MIN_SHARED_BYTES) {
      return ownBytes;
    }
    if (counted.contains(node)) {
      return 0;
    }
    long sizeBytes = ownBytes;
    for (Object child : children) {
      sizeBytes += measureValue(child);
    }
    if (sizeBytes >= MIN_SHARED_BYTES) {
      counted.add(node);
    }
    return sizeBytes;
  }
}
