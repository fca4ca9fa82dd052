package dev.quorate.replication;

/**
 * A row of the transaction table, which every node derives from its log.
 *
 * @param status ACTIVE, or the decision that the log holds at {@code lastLsn}
 */
public record TransactionEntry(
    long transactionId, EventStatus status, long firstLsn, long lastLsn, long eventCount) {}
