package dev.quorate.server.session;

import dev.quorate.server.execution.ExecutionServices;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/**
 * What the sessions of one node share.
 *
 * @param temporaryDirectory where cursors buffer their rows
 * @param largeMessageBudget one permit for each byte that large messages may occupy together
 * @param cursorFileBudget one permit for each file that cursors may have open together
 */
record SessionServices(
    ExecutionServices execution,
    SessionRegistry registry,
    Path temporaryDirectory,
    Semaphore largeMessageBudget,
    Semaphore cursorFileBudget,
    SessionMemory memory,
    KeepAlivePacer keepAlives,
    MeterRegistry meters) {}
