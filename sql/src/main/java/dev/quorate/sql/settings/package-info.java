/**
 * Run-time settings, as SET and SHOW see them.
 *
 * <p>Settings are immutable values, so a rollback restores a reference and a change is detected by
 * identity. A value that would change results in a way that is not implemented is refused with
 * 0A000. Settings that only tune PostgreSQL's own machinery are accepted and have no effect.
 */
package dev.quorate.sql.settings;
