/**
 * Tests that run generated SQL on Quorate and on a real PostgreSQL, and compare the results. A seed
 * determines every statement. docs/compatibility.md lists the differences that they allow.
 */
package dev.quorate.cluster.differential;
