package dev.quorate.server.admin;

import dev.quorate.server.logical.SlotRequest;
import dev.quorate.server.logical.SlotTransport;
import java.util.List;

/** Carries the requests of replication slots on the administration channel. */
record SlotRouter(AdminRouter router, DiagnosticRouter members) implements SlotTransport {
  @Override
  public <T> T sendToCoordinator(SlotRequest request, Class<T> resultType) {
    return router.sendToCoordinator(new AdminRequest.ServeSlot(request), resultType);
  }

  @Override
  public <T> T sendToNode(int nodeId, SlotRequest request, Class<T> resultType) {
    return router.sendToNode(nodeId, new AdminRequest.ServeSlot(request), resultType);
  }

  @Override
  public List<Integer> listNodeIds() {
    return members.listNodeIds();
  }
}
