package dev.quorate.replication;

/** Why a coordinator hands over by itself. The ordinal is in the peer format. */
public enum SwitchoverReason {
  SLOW_COORDINATOR("this node is slower than its peers", true),
  COORDINATOR_PRIORITY("that node has a higher coordinator priority", false),
  AVOIDING_SESSIONS("that node has far fewer sessions that avoid the coordinator", false),
  OUTGOING_VOTER("a spare has replaced this node", false),
  TRANSACTION_IDS("this term has used most of its transaction IDs", false);

  private final String description;
  private final boolean isUrgent;

  SwitchoverReason(String description, boolean isUrgent) {
    this.description = description;
    this.isUrgent = isUrgent;
  }

  public String getDescription() {
    return description;
  }

  /** Returns whether the switchover proceeds even if transactions stay open. */
  public boolean isUrgent() {
    return isUrgent;
  }
}
