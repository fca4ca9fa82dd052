package dev.quorate.server.session;

import dev.quorate.sql.runtime.SessionState;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * What {@code pg_stat_activity} shows of a session.
 *
 * @param transactionId 0 unless the open transaction has effects
 */
record SessionActivity(
    SessionState state,
    @Nullable InetSocketAddress clientAddress,
    long startTimestamp,
    boolean isInTransaction,
    String status,
    long transactionId,
    String query) {}
