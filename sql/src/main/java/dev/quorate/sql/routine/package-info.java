/** The language SQL of routine bodies, and CALL. */
package dev.quorate.sql.routine;
