/**
 * Keeps a graph in step with a PostgreSQL database, so that every revision is a state that the
 * database had.
 *
 * <p>A {@link dev.abreast.follow.Mapping} says what each table becomes. The first copy is read from
 * the snapshot at which a replication slot starts, and the slot then sends each later transaction.
 * A commit holds the net effect of one or more whole transactions. It also guards and moves a
 * bookmark in the graph, so a transaction that is sent twice applies once. The slot is told only of
 * what the cluster has acknowledged. The follower itself keeps nothing.
 */
@NullMarked
package dev.abreast.follow;

import org.jspecify.annotations.NullMarked;
