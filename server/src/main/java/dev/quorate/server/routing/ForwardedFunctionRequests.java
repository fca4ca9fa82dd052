package dev.quorate.server.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.quorate.pgwire.Formats;
import dev.quorate.pgwire.FrontendDecoder;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.StatementSource;
import dev.quorate.sql.runtime.ForwardedFunctionCalls;
import io.netty.buffer.Unpooled;
import java.util.StringJoiner;

/**
 * Converts {@link ForwardedFunctionCalls} to queries without tables, which every release can run.
 */
final class ForwardedFunctionRequests {
  private ForwardedFunctionRequests() {}

  static Request.Execute createRequest(ForwardedFunctionCalls.Call call) {
    StringJoiner sql =
        new StringJoiner(", ", "SELECT pg_catalog." + call.functionName() + "(", ")");
    byte[][] values = new byte[call.arguments().size()][];
    for (int index = 0; index < values.length; index++) {
      sql.add("$" + (index + 1));
      values[index] = call.arguments().get(index).toString().getBytes(UTF_8);
    }
    return new Request.Execute(
        new StatementSource(sql.toString(), new int[0], 0, null),
        new Request.Parameters(Formats.TEXT, values),
        Formats.TEXT,
        null,
        0,
        0);
  }

  /** Reads a successful reply, whose output is one DataRow. */
  static String readResult(Reply reply) {
    var values =
        FrontendDecoder.readValues(
            Unpooled.wrappedBuffer(reply.output()).skipBytes(1 + Integer.BYTES));
    return new String(requireNonNull(values[0]), UTF_8);
  }
}
