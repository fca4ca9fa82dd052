package dev.quorate.sql.plpgsql;

import dev.quorate.sql.type.DataType;
import org.jspecify.annotations.Nullable;

record TypedValue(@Nullable Object value, DataType type) {}
