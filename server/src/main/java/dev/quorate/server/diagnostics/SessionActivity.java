package dev.quorate.server.diagnostics;

import org.jspecify.annotations.Nullable;

/**
 * What a session's node knows of it.
 *
 * @param userOid the role that it logged in as
 * @param transactionTimestamp null outside a transaction
 * @param clientWaitEvent set while the session waits for its client
 * @param transactionId 0 unless this node knows the ID of the open transaction
 * @param queryId 0 before the first statement
 */
public record SessionActivity(
    int processId,
    int userOid,
    String applicationName,
    @Nullable String clientAddress,
    int clientPort,
    long startTimestamp,
    @Nullable Long transactionTimestamp,
    long statementTimestamp,
    String state,
    @Nullable String clientWaitEvent,
    long transactionId,
    long queryId,
    String query) {}
