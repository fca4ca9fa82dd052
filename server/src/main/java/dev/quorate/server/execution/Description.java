package dev.quorate.server.execution;

import dev.quorate.pgwire.BackendEncoder.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a prepared statement.
 *
 * @param columns null if the statement returns no rows
 */
public record Description(int[] parameterTypeOids, @Nullable List<Column> columns) {}
