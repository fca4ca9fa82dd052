package dev.quorate.server.logical;

import dev.quorate.replication.LogEvent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads committed events from any member that has them, starting with the last such member. */
final class PeerLogs {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLogs.class);

  /** {@code events} is empty if no member has sent any. */
  record Result(List<LogEvent> events, boolean isTrimmedEverywhere) {}

  private final SlotTransport transport;
  private int sourceId;

  PeerLogs(SlotTransport transport) {
    this.transport = transport;
  }

  Result fetchEvents(long fromLsn) {
    List<Integer> nodeIds = new ArrayList<>(transport.listNodeIds());
    nodeIds.sort(Comparator.comparing(nodeId -> nodeId != sourceId));
    boolean isTrimmedEverywhere = true;
    for (int nodeId : nodeIds) {
      SlotRequest.Events answer = requestEvents(nodeId, fromLsn);
      if (answer != null && answer.encoded().length > 0) {
        sourceId = nodeId;
        List<LogEvent> events = new ArrayList<>();
        for (ByteBuffer input = ByteBuffer.wrap(answer.encoded()); input.hasRemaining(); ) {
          events.add(LogEvent.readFrom(input));
        }
        return new Result(events, false);
      }
      isTrimmedEverywhere &= answer != null && answer.trimmed();
    }
    return new Result(List.of(), isTrimmedEverywhere);
  }

  private SlotRequest.@Nullable Events requestEvents(int nodeId, long fromLsn) {
    try {
      return transport.sendToNode(
          nodeId, new SlotRequest.ReadLog(fromLsn), SlotRequest.Events.class);
    } catch (RuntimeException e) {
      LOGGER.debug("node {} did not send the log from LSN {}", nodeId, fromLsn, e);
      return null;
    }
  }
}
