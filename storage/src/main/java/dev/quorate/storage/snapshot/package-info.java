/**
 * Copies of the row store in transit, to a lagging replica or to a backup.
 *
 * <p>Invariant: an extraction that returns has verified and synced every file. One that fails may
 * leave files behind, so it writes to a staging directory that nothing else reads.
 */
package dev.quorate.storage.snapshot;
