/**
 * Raises the cluster version, and then migrates the data. Only the coordinator writes the version,
 * in an ordinary transaction, and only when every member of the configuration is connected and
 * supports the new version. Every node learns of it from its own applied catalog, and starts no
 * session while that is below the oldest served version, to which any coordinator raises it.
 */
@NullMarked
package dev.quorate.server.upgrade;

import org.jspecify.annotations.NullMarked;
