/**
 * The committed rows of one node, in RocksDB.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>RocksDB's own WAL is off, and there is one column family, so after a crash the store holds
 *       a prefix of the batches written. The replicated log supplies the rest.
 *   <li>Native handles are reference counted. A store closes when its last snapshot or iterator
 *       does, so no reader can touch a freed handle.
 * </ul>
 */
package dev.quorate.storage.rows;
