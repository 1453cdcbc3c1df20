/**
 * One node's part in the cluster, behind {@link dev.abreast.replication.Replication}.
 *
 * <p>Voters agree on one history through Raft ({@code voter}, {@code raft}), and replicas receive
 * it down a tree ({@code feed}). This package is the shell around those: it owns the threads, and
 * joins them to sockets ({@code peer}), files ({@code storage}) and the graph.
 */
@NullMarked
package dev.abreast.replication;

import org.jspecify.annotations.NullMarked;
