/**
 * Physical operators: immutable, shareable descriptions of how rows are produced, and the pull
 * cursors that run them.
 *
 * <p>Rows are not passed between operators. One execution has one <em>frame</em>, an array with a
 * slot for every column of every relation in the statement. A cursor writes the slots that it
 * produces, and expressions read them. So joins copy nothing, and a correlated subquery reads the
 * outer row where it is.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>All mutable state is in cursors and in the frame.
 *   <li>An operator has at most one open cursor for each frame.
 *   <li>An operator that overwrites slots of its input restores them before it advances that input.
 *   <li>An operator that holds rows keeps in memory only those that its reservation covers.
 *   <li>A loop that does not read the transaction calls {@code chargeWork}, so it can be cancelled.
 *   <li>Threads share only what a {@code FrameCache} without dependencies holds.
 * </ul>
 */
package dev.quorate.sql.executor;
