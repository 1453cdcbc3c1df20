package dev.abreast.replication.feed;

/**
 * The feed's queues and counts on one node, for metrics.
 *
 * @param pendingCommits commits taken and not yet answered, its subtree's included
 * @param pendingReads fresh reads that wait for the leader's word
 * @param ringBytes recent blocks kept for children
 * @param unappliedBytes blocks received and not yet applied
 * @param refusedCommits commits answered {@code overloaded} or {@code unavailable} here
 * @param unknownOutcomes commits whose way to the leader failed after they had left
 */
public record FeedStats(
    long pendingCommits,
    long pendingCommitBytes,
    long pendingReads,
    long ringBytes,
    long unappliedBytes,
    long refusedCommits,
    long unknownOutcomes,
    long parentChanges,
    long copiesServed) {}
