package dev.quorate.transaction;

/**
 * One held or awaited lock, for monitoring.
 *
 * @param key the row's key; a table or schema lock's starts with a zero byte
 * @param processId that of the transaction's session, or 0 if it has none
 */
public record LockInfo(
    byte[] key, long transactionId, String mode, boolean granted, int processId) {}
