package dev.abreast.graph;

/**
 * Sizes for metrics and status.
 *
 * @param sizeBytes what counts against the graph's limit. Only voters count writer names in it
 * @param writers how many writer names the retry table holds
 * @param memoryBytes all off-heap memory in use, history and retry table included
 * @param retryOutcomes how many outcomes the retry table holds
 * @param indexes property indexes, built or being built
 * @param ownEmptyCommits how many of all revisions the cluster made of its own accord
 */
public record GraphStats(
    long vertices,
    long edges,
    long sizeBytes,
    long writers,
    long memoryBytes,
    long historyBytes,
    long historyRevisions,
    long retryOutcomes,
    int indexes,
    long ownEmptyCommits) {}
