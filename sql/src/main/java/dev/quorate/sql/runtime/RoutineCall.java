package dev.quorate.sql.runtime;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One call of a {@link CompiledRoutine}.
 *
 * @param context the caller of the body's statements, with the role and the settings of the routine
 * @param arguments one for each declared parameter, null for an output. The body may modify it.
 * @param resultRows receives each row of a set, and keeps it
 * @param trigger the event, in a call of a trigger function
 */
public record RoutineCall(
    ExecutionContext context,
    Object[] arguments,
    Consumer<@Nullable Object> resultRows,
    @Nullable TriggerData trigger) {}
