package dev.quorate.sql;

import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement's parameter types and its result's columns, which are null if it returns no rows. */
public record StatementDescription(
    List<DataType> parameterTypes, @Nullable List<ResultColumn> columns) {}
