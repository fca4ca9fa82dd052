package dev.quorate.sql.runtime;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The function calls that a query on a replica leaves to the session's transaction on the
 * coordinator. The query fails at a call without a result, and runs again once it has one. So only
 * calls qualify that are idempotent, and whose effects end with the transaction.
 */
public final class ForwardedFunctionCalls {
  /** A call of a built-in function. */
  public record Call(String functionName, List<Object> arguments) {}

  /** Each call costs one more run of the query. */
  private static final int MAX_CALL_COUNT = 100;

  private final Map<Call, String> results = new HashMap<>();
  private final Set<Call> usedCalls = new HashSet<>();
  private @Nullable Call missingCall;

  /** Returns the text of the result of {@code call}. After null, the attempt must fail. */
  @Nullable String findResult(Call call) {
    String result = results.get(call);
    if (result != null) {
      usedCalls.add(call);
    } else if (usedCalls.size() == results.size() && results.size() < MAX_CALL_COUNT) {
      // A query that skips an earlier call is not deterministic, and would lock ever more keys.
      missingCall = call;
    }
    return result;
  }

  /** Returns the call at which the last run failed, if another run could get past it. */
  public @Nullable Call getMissingCall() {
    return missingCall;
  }

  /** Prepares for the next run. */
  public void addResult(Call call, String result) {
    results.put(call, result);
    usedCalls.clear();
    missingCall = null;
  }
}
