package dev.quorate.sql.settings;

import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A built-in setting.
 *
 * @param name in PostgreSQL's capitalization
 * @param valueType {@code pg_settings.vartype}
 * @param reported whether the client is told of its value by ParameterStatus
 * @param normalizer maps the name and a new value to the text that SHOW gives, or throws; null if
 *     the setting cannot be changed
 */
public record SettingDefinition(
    String name,
    String defaultValue,
    String valueType,
    SettingUnit unit,
    boolean reported,
    @Nullable BinaryOperator<String> normalizer) {}
