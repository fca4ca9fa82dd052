package dev.quorate.server.diagnostics;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * What a session's node knows of it.
 *
 * @param databaseOid null for the default database, as nodes of cluster version 3 send it
 * @param userOid the role that it logged in as
 * @param transactionTimestamp null outside a transaction
 * @param clientWaitEvent set while the session waits for its client
 * @param transactionId 0 unless this node knows the ID of the open transaction
 * @param queryId 0 before the first statement
 */
public record SessionActivity(
    int processId,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer databaseOid,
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
