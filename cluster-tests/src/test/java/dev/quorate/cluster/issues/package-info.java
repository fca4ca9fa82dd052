/** The open bugs that the scripts in {@code src/test/resources/known-issues} show. */
package dev.quorate.cluster.issues;
