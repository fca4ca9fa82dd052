package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.type.RecordValue;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The event that a trigger function is called for. Its statements find transition tables through
 * their context.
 *
 * @param timing BEFORE, AFTER or INSTEAD OF
 * @param operation INSERT, UPDATE, DELETE or TRUNCATE
 * @param oldRow a row of {@link ResolvedRoutine#resultType}, which must not be modified
 * @param oldKey the key under which {@code oldRow} is still stored, for a BEFORE trigger
 * @param newRow the same for the new version
 * @param transitionTables the rows of each by its name, with the positions of {@code relation}
 */
public record TriggerData(
    String triggerName,
    String timing,
    boolean isForEachRow,
    String operation,
    Relation relation,
    String schemaName,
    List<String> arguments,
    @Nullable RecordValue oldRow,
    byte @Nullable [] oldKey,
    @Nullable RecordValue newRow,
    Map<String, List<Object[]>> transitionTables) {}
