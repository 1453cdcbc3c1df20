package dev.abreast.replication.raft;

/**
 * What a voter's state machine can do.
 *
 * @param level the number of the highest feature level that it can follow
 * @param capacityBytes the size of the largest graph that it has room for
 * @param heapBytes the limit of its heap
 */
public record Capabilities(int level, long capacityBytes, long heapBytes) {}
