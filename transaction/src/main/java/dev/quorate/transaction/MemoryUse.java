package dev.quorate.transaction;

/** What a reservation holds, with the percentage of the budget that all such may take. */
public enum MemoryUse {
  TRANSACTIONS("the locks, reads and writes of a transaction", 100),
  STATEMENTS("the values, plan or state of a statement", 100),
  /** Its owner can do without it, by writing to disk or by forwarding its transaction. */
  SPILLABLE("rows that can spill to disk", 25),
  /**
   * Prepared statements, portals, settings, savepoints and locks. They cannot be shed, so their
   * share keeps them from starving the rest.
   */
  SESSIONS("the state of a session", 25),
  /** It is direct memory, and the launcher leaves room for its share outside the heap. */
  NETWORK("the buffered messages of a connection", 25);

  final String description;
  final int sharePercent;

  MemoryUse(String description, int sharePercent) {
    this.description = description;
    this.sharePercent = sharePercent;
  }
}
