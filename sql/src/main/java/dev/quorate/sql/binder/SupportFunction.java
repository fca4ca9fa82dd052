package dev.quorate.sql.binder;

import dev.quorate.sql.type.DataType;

/** The transition or final function of a new aggregate, built in or user-defined. */
public record SupportFunction(
    int oid, DataType declaredResultType, DataType resultType, boolean isStrict) {}
