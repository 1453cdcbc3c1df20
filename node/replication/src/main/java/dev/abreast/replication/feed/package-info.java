/**
 * The feed: committed blocks flow down a tree of replicas, and commits, fresh reads and status are
 * merged on the way up.
 *
 * <p>Each voter is the root of a tree, and followers pass what comes up to the leader. A node talks
 * to one parent and a few children, so no node's work grows with the cluster.
 *
 * <ul>
 *   <li>Down: {@code BlockRing} keeps recent blocks, and each {@code Child} is a cursor into it
 *       that moves as far as the child's credit allows. A node that no ring reaches copies a
 *       checkpoint first ({@code CopyIn}, {@code CopyOut}).
 *   <li>Up: {@code Forwarder} carries commits, in order and never twice. {@code FreshnessCheck}
 *       carries fresh reads, and measures lag with the same requests. {@code ClusterNews} carries
 *       status.
 *   <li>Agreement: each answer to those requests carries the leader's digest, which a node's own
 *       history must pass through. Where voters differ, the leader's {@code HistoryVote} counts
 *       heads.
 *   <li>Shape: a {@code ParentSearch} walks down from the voters to the shallowest opening. The one
 *       procedure joins, repairs and rebalances; {@code ReplicaFeed} decides when, and {@code
 *       Downstream} answers.
 * </ul>
 *
 * <p>No answer depends on the tree's shape. Blocks are the same everywhere and chained by digest,
 * so any parent will do, and a wrong one is noticed at its first block.
 *
 * <p>Everything here is a state machine on one thread, with sockets, time and randomness behind
 * {@link dev.abreast.replication.feed.Environment}.
 */
@NullMarked
package dev.abreast.replication.feed;

import org.jspecify.annotations.NullMarked;
