/**
 * The payloads of transaction events, and their redo and undo on every replica.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>The row store holds only committed changes, in log order, and each commit whole.
 *   <li>The applied state and the outcomes are written in the same batch as the rows.
 *   <li>The rows at an LSN are the same on every replica.
 * </ul>
 */
package dev.quorate.transaction.apply;
