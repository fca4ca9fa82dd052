package dev.quorate.server.logical;

import java.util.List;

/** Carries {@link SlotRequest}s. The methods block, and throw if the node does not answer. */
public interface SlotTransport {
  <T> T sendToCoordinator(SlotRequest request, Class<T> resultType);

  <T> T sendToNode(int nodeId, SlotRequest request, Class<T> resultType);

  List<Integer> listNodeIds();
}
