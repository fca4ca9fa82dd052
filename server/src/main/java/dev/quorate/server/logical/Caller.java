package dev.quorate.server.logical;

/**
 * The session for which an operation on a slot runs.
 *
 * @param interruptCheck throws if the operation is to stop waiting
 */
public record Caller(int databaseOid, int processId, Runnable interruptCheck) {}
