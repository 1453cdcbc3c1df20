package dev.abreast.replication.raft;

/**
 * The state of a voter's log.
 *
 * @param term rises with each election
 * @param logBytes the log on disk
 * @param checkpoints how many this process has written
 */
public record RaftStats(
    long term, long lastIndex, long appliedIndex, long logBytes, long checkpoints) {}
