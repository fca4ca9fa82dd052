/**
 * {@code pg_catalog} and {@code information_schema}: ordinary relations and functions that present
 * the catalog in PostgreSQL 15's form.
 *
 * <p>SQL resources declare the relations. The rows of a table are derived from the statement's own
 * catalog version, so they are transactional, and nothing here is stored or replicated.
 */
package dev.quorate.sql.system;
