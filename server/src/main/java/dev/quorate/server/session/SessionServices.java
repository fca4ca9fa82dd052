package dev.quorate.server.session;

import dev.quorate.server.diagnostics.Diagnostics;
import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.logical.LogicalReplication;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/**
 * What the sessions of one node share.
 *
 * @param temporaryDirectory where cursors buffer their rows
 */
record SessionServices(
    ExecutionServices execution,
    SessionRegistry registry,
    Path temporaryDirectory,
    SessionMemory memory,
    KeepAlivePacer keepAlives,
    ConcurrentMap<EventLoop, FlushBatch> flushBatchesByLoop,
    DeferredLockPacer deferredLocks,
    NotificationDispatcher notifications,
    @Nullable LogicalReplication logicalReplication,
    Diagnostics diagnostics,
    MeterRegistry meters) {}
