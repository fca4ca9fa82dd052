package dev.quorate.sql.ast;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Generic traversal of syntax trees. A node's children are its record components, found by
 * reflection, so a new kind of node needs no code here.
 */
public final class Trees {
  private record Shape(Constructor<?> constructor, Method[] accessors) {}

  private static final ClassValue<Shape> SHAPES =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          Class<?>[] componentTypes =
              Arrays.stream(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new);
          return new Shape(
              Arrays.stream(type.getConstructors())
                  .filter(
                      constructor -> Arrays.equals(constructor.getParameterTypes(), componentTypes))
                  .findFirst()
                  .orElseThrow(),
              Arrays.stream(type.getRecordComponents())
                  .map(RecordComponent::getAccessor)
                  .toArray(Method[]::new));
        }
      };

  private Trees() {}

  /** Returns the expressions directly under {@code expression}, and none from its subqueries. */
  public static List<Expr> getChildren(Expr expression) {
    List<Expr> children = new ArrayList<>();
    visitChildren(
        expression,
        node -> {
          if (node instanceof Expr child) {
            children.add(child);
            return false;
          }
          return !(node instanceof Query);
        });
    return children;
  }

  /**
   * Returns whether {@code expression}, or one under it outside subqueries, satisfies {@code test}.
   */
  public static boolean anyMatch(Expr expression, Predicate<Expr> test) {
    if (test.test(expression)) {
      return true;
    }
    for (Expr child : getChildren(expression)) {
      if (anyMatch(child, test)) {
        return true;
      }
    }
    return false;
  }

  /** Returns every node of {@code type} in {@code root}, subqueries included, parents first. */
  public static <T> List<T> findAll(Object root, Class<T> type) {
    List<T> matches = new ArrayList<>();
    visit(
        root,
        node -> {
          if (type.isInstance(node)) {
            matches.add(type.cast(node));
          }
          return true;
        });
    return matches;
  }

  /**
   * Returns a copy of {@code root} in which each node, children first, is replaced by the result of
   * {@code replacer}. That must be a node that fits the same component, such as the node itself.
   */
  @SuppressWarnings("unchecked") // The replacer's contract keeps the static type of the root.
  public static <T> T rewrite(T root, UnaryOperator<Object> replacer) {
    return (T) Objects.requireNonNull(rewriteValue(root, replacer));
  }

  private static @Nullable Object rewriteValue(
      @Nullable Object value, UnaryOperator<Object> replacer) {
    if (value instanceof List<?> list) {
      List<Object> rewritten = new ArrayList<>(list.size());
      for (Object element : list) {
        rewritten.add(rewriteValue(element, replacer));
      }
      return List.copyOf(rewritten);
    }
    if (value == null || !isNode(value)) {
      return value;
    }
    Shape shape = SHAPES.get(value.getClass());
    @Nullable Object[] components = new Object[shape.accessors().length];
    for (int i = 0; i < components.length; i++) {
      components[i] = rewriteValue(readComponent(value, shape.accessors()[i]), replacer);
    }
    try {
      return replacer.apply(shape.constructor().newInstance(components));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot construct " + value.getClass(), e);
    }
  }

  /** Passes each node to {@code visitor}, which returns whether to visit that node's children. */
  private static void visit(@Nullable Object value, Predicate<Object> visitor) {
    if (value instanceof List<?> list) {
      for (Object element : list) {
        visit(element, visitor);
      }
    } else if (value != null && isNode(value) && visitor.test(value)) {
      visitChildren(value, visitor);
    }
  }

  private static void visitChildren(Object node, Predicate<Object> visitor) {
    for (Method accessor : SHAPES.get(node.getClass()).accessors()) {
      visit(readComponent(node, accessor), visitor);
    }
  }

  private static boolean isNode(Object value) {
    return value instanceof Record && !(value instanceof Position);
  }

  private static @Nullable Object readComponent(Object node, Method accessor) {
    try {
      return accessor.invoke(node);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + accessor, e);
    }
  }
}
