/**
 * Raises the cluster version, and then migrates the data. Only the coordinator writes the version,
 * in an ordinary transaction, and only when every member of the configuration is connected and
 * supports the new version. Every node learns of it from its own applied catalog.
 */
@NullMarked
package dev.quorate.server.upgrade;

import org.jspecify.annotations.NullMarked;
