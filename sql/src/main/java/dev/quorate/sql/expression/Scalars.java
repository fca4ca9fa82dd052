package dev.quorate.sql.expression;

import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Traversal and rewriting of expressions. */
public final class Scalars {
  private static final int NODE_BYTES = 48;

  private Scalars() {}

  public static BitSet getSlots(Scalar scalar) {
    BitSet slots = new BitSet();
    scalar.collectSlots(slots);
    return slots;
  }

  public static BitSet getSlots(Collection<? extends Scalar> scalars) {
    BitSet slots = new BitSet();
    for (Scalar scalar : scalars) {
      scalar.collectSlots(slots);
    }
    return slots;
  }

  /** Returns whether the value can depend on {@code extra_float_digits}, even if immutable. */
  public static boolean mayFormatFloats(Scalar scalar) {
    return anyMatch(
        scalar,
        node ->
            node instanceof Call
                && node.type().getCategory() != TypeCategory.NUMERIC
                && node.getChildren().stream().anyMatch(child -> child.type().hasFloats()));
  }

  public static boolean anyMatch(Scalar scalar, Predicate<Scalar> predicate) {
    if (predicate.test(scalar)) {
      return true;
    }
    for (Scalar child : scalar.getChildren()) {
      if (anyMatch(child, predicate)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code scalar} has more than {@code limit} nodes, in time O(limit). */
  public static boolean hasMoreNodes(Scalar scalar, int limit) {
    int[] nodeCount = {0};
    return anyMatch(scalar, _ -> ++nodeCount[0] > limit);
  }

  public static boolean isVolatile(Scalar scalar) {
    return anyMatch(scalar, node -> node.getOwnVolatility() == Volatility.VOLATILE);
  }

  /** See {@link Scalar#isLeakproofNode}. */
  public static boolean isLeakproof(Scalar scalar) {
    return !anyMatch(scalar, node -> !node.isLeakproofNode());
  }

  public static boolean isImmutable(Scalar scalar) {
    return !anyMatch(scalar, node -> node.getOwnVolatility() != Volatility.IMMUTABLE);
  }

  /** Is {@link #isImmutable}, but believes the declarations of user-defined functions. */
  public static boolean isDeclaredImmutable(Scalar scalar) {
    return !anyMatch(
        scalar,
        node ->
            (node instanceof Call call
                    && call.getRoutine().implementation()
                        instanceof Implementation.UserDefined code)
                ? !code.isDeclaredImmutable()
                : node.getOwnVolatility() != Volatility.IMMUTABLE);
  }

  /** See {@link Implementation.UserDefined}. */
  public static boolean callsUserRoutine(Scalar scalar) {
    return anyMatch(scalar, node -> node instanceof Call call && call.getRoutine().isUserDefined());
  }

  /** Returns whether evaluating {@code scalar} once more has no effect and runs no statement. */
  public static boolean isRepeatable(Scalar scalar) {
    return !isVolatile(scalar) && !callsUserRoutine(scalar);
  }

  /** Returns {@code scalar} with {@code mapper} applied to each direct child. */
  public static Scalar mapChildren(Scalar scalar, UnaryOperator<Scalar> mapper) {
    List<Scalar> children = scalar.getChildren();
    return children.isEmpty() ? scalar : scalar.withChildren(mapAll(children, mapper));
  }

  public static List<Scalar> mapAll(List<? extends Scalar> scalars, UnaryOperator<Scalar> mapper) {
    List<Scalar> mapped = new ArrayList<>(scalars.size());
    for (Scalar scalar : scalars) {
      mapped.add(mapper.apply(scalar));
    }
    return mapped;
  }

  /** Replaces the outermost subexpressions that are keys of {@code replacements}. */
  public static Scalar substitute(
      Scalar scalar, Map<? extends Scalar, ? extends Scalar> replacements) {
    Scalar replacement = replacements.get(scalar);
    return replacement != null
        ? replacement
        : mapChildren(scalar, child -> substitute(child, replacements));
  }

  public static Object[] evaluateAll(
      List<Scalar> scalars, Object[] frame, EvaluationContext context) {
    Object[] values = new Object[scalars.size()];
    long rowBytes = 0;
    for (int i = 0; i < values.length; i++) {
      Scalar scalar = scalars.get(i);
      values[i] =
          rowBytes >= PendingOperands.MIN_LARGE_LENGTH && !isExistingValue(scalar)
              ? PendingOperands.evaluateNext(values, scalar, frame, context)
              : scalar.evaluate(frame, context);
      rowBytes = reserveRow(rowBytes, scalar, values[i]);
    }
    return values;
  }

  /** Is {@link #evaluateAll} for some positions of {@code row}. */
  public static void assignAll(
      Map<Integer, Scalar> scalarsByPosition,
      Object[] row,
      Object[] frame,
      EvaluationContext context) {
    long rowBytes = 0;
    for (Map.Entry<Integer, Scalar> entry : scalarsByPosition.entrySet()) {
      Object value = entry.getValue().evaluate(frame, context);
      row[entry.getKey()] = value;
      rowBytes = reserveRow(rowBytes, entry.getValue(), value);
    }
  }

  /**
   * Reserves memory for {@code value}, unless {@code scalar} only shares an existing one. Returns
   * the {@code rowBytes} for the row's next value.
   */
  public static long reserveRow(long rowBytes, Scalar scalar, @Nullable Object value) {
    return isExistingValue(scalar) ? rowBytes : Values.reserveRow(rowBytes, value);
  }

  static boolean isExistingValue(Scalar scalar) {
    return scalar instanceof Slot || scalar instanceof Constant || scalar instanceof Parameter;
  }

  /** Returns the approximate heap size of {@code scalar} and its constants. */
  public static long estimateBytes(Scalar scalar) {
    long bytes = NODE_BYTES;
    if (scalar instanceof Constant constant) {
      bytes += Values.estimateBytesBySampling(constant.value());
    }
    for (Scalar child : scalar.getChildren()) {
      bytes += estimateBytes(child);
    }
    return bytes;
  }

  public static List<DataType> getTypes(List<? extends Scalar> scalars) {
    List<DataType> types = new ArrayList<>(scalars.size());
    for (Scalar scalar : scalars) {
      types.add(scalar.type());
    }
    return types;
  }

  public static String join(List<?> items, String separator) {
    StringJoiner joiner = new StringJoiner(separator);
    items.forEach(item -> joiner.add(item.toString()));
    return joiner.toString();
  }
}
