package dev.abreast.live;

import dev.abreast.model.Member;

/**
 * What one view has cost this node.
 *
 * @param member the query and parameters of the first member that asked for it
 * @param groups how many groups share it now
 * @param work graph reads and rows since it was made, its first evaluation included
 * @param advances how many times it was brought to a newer revision
 */
public record ViewCost(Member member, int groups, long work, long advances, long memoryBytes) {}
