package dev.quorate.server.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.pgwire.Formats;
import dev.quorate.pgwire.FrontendDecoder;
import dev.quorate.server.execution.Errors;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.StatementSource;
import dev.quorate.sql.runtime.ForwardedFunctionCalls;
import dev.quorate.sql.runtime.ForwardedFunctionCalls.Result;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.type.Encoding;
import dev.quorate.transaction.SequenceState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** Converts {@link ForwardedFunctionCalls} to requests that every release can run, and back. */
final class ForwardedFunctionRequests {
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private ForwardedFunctionRequests() {}

  static Request.Execute createRequest(
      ForwardedFunctionCalls.FunctionCall call, Encoding encoding) {
    StringJoiner sql =
        new StringJoiner(", ", "SELECT pg_catalog." + call.signature().name() + "(", ")");
    byte[][] values = new byte[call.arguments().size()][];
    int[] typeOids = new int[values.length];
    for (int index = 0; index < values.length; index++) {
      sql.add("$" + (index + 1));
      values[index] = encoding.encode(call.arguments().get(index));
      typeOids[index] = call.signature().parameters().get(index).type().getOid();
    }
    return createRequest(sql.toString(), typeOids, values);
  }

  static Request.Execute createRequest(ForwardedFunctionCalls.TableLock lock) {
    return createRequest(lock.sql(), new int[0], new byte[0][]);
  }

  private static Request.Execute createRequest(String sql, int[] typeOids, byte[][] values) {
    return new Request.Execute(
        new StatementSource(sql, typeOids, 0, null),
        new Request.Parameters(Formats.TEXT, values),
        Formats.TEXT,
        null,
        0,
        0);
  }

  /**
   * Reads the reply to {@link #createRequest}, whose output is at most one DataRow, and any
   * notices.
   */
  static Result readFunctionResult(Reply reply, Encoding encoding) {
    if (reply.error() != null) {
      return Result.createFailure(reply.error());
    }
    byte[] output = reply.output();
    byte[] value = null;
    List<Notice> notices = new ArrayList<>();
    for (int offset = 0; offset < output.length; offset += Reply.getMessageSize(output, offset)) {
      ByteBuf body = Unpooled.wrappedBuffer(output).skipBytes(offset + HEADER_BYTES);
      if (output[offset] == BackendEncoder.DATA_ROW) {
        value = FrontendDecoder.readValues(body)[0];
      } else {
        notices.add(readNotice(body));
      }
    }
    return new Result(
        value == null ? null : new String(value, encoding.getCharset()), notices, null);
  }

  static Result readSequenceResult(Reply reply) {
    return reply.detail() instanceof Reply.DrawnValues(long[] encoded)
        ? new Result(SequenceState.decode(encoded), List.of(), null)
        : Result.createFailure(requireNonNull(reply.error()));
  }

  private static Notice readNotice(ByteBuf body) {
    Map<Character, String> fields = new HashMap<>();
    for (byte code = body.readByte(); code != 0; code = body.skipBytes(1).readByte()) {
      fields.put((char) code, body.readCharSequence(body.bytesBefore((byte) 0), UTF_8).toString());
    }
    return new Notice(
        Notice.Severity.valueOf(requireNonNull(fields.get('S'))),
        Errors.getState(requireNonNull(fields.get('C'))),
        requireNonNull(fields.get('M')));
  }
}
