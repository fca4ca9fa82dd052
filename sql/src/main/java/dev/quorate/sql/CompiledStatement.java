package dev.quorate.sql;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.sql.settings.Settings;

/**
 * A plan with what it was made for.
 *
 * @param tableOids the tables that it uses
 */
record CompiledStatement(
    Catalog catalog,
    Settings.Environment environment,
    StatementDescription description,
    int[] tableOids,
    StatementPlan plan) {}
