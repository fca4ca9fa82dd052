package dev.quorate.server.session;

import dev.quorate.server.diagnostics.Diagnostics;
import dev.quorate.server.execution.ExecutionServices;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;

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
    DeferredLockPacer deferredLocks,
    NotificationDispatcher notifications,
    Diagnostics diagnostics,
    MeterRegistry meters) {}
