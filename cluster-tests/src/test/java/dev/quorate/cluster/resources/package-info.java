/**
 * A seeded, black-box mix of ordinary loads that need much memory. {@link MixRun} runs each {@link
 * Load} beside short writes, and checks that no load harms a node or another client.
 */
@NullMarked
package dev.quorate.cluster.resources;

import org.jspecify.annotations.NullMarked;
