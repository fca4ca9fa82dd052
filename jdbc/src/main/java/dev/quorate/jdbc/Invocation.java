package dev.quorate.jdbc;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** A call on a JDBC interface, which can be made on a pgjdbc object now or after a reconnection. */
record Invocation(Method method, @Nullable Object[] arguments) {
  private static final Object[] NO_ARGUMENTS = {};

  /** The behavior of a JDBC proxy. */
  interface Handler {
    @Nullable Object handle(Invocation call) throws SQLException;
  }

  /** Creates a proxy that has identity semantics and passes other calls to the handler. */
  static <T> T createProxy(Class<T> type, Handler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            Invocation.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "equals" -> isSameObject(proxy, arguments[0]);
                  case "hashCode" -> System.identityHashCode(proxy);
                  case "toString" -> "Quorate" + type.getSimpleName();
                  default ->
                      handler.handle(
                          new Invocation(method, arguments == null ? NO_ARGUMENTS : arguments));
                }));
  }

  @SuppressWarnings("ReferenceEquality") // This implements equals for the proxy.
  private static boolean isSameObject(Object proxy, Object other) {
    return proxy == other;
  }

  String getName() {
    return method.getName();
  }

  @Nullable Object getFirstArgument() {
    return arguments.length == 0 ? null : arguments[0];
  }

  @Nullable Object invokeOn(Object target) throws SQLException {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof SQLException cause) {
        throw cause;
      }
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw (Error) e.getCause();
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot call " + method, e);
    }
  }
}
