package dev.abreast.graph;

import dev.abreast.graph.constraint.Rule;
import dev.abreast.graph.store.StoreSnapshot;
import java.util.List;

/**
 * Where a voter's log has led, between two entries. A leader decides commits on it.
 *
 * @param position see {@link Turn}
 * @param trail see {@link Turn#extendTrail}
 * @param clockMillis the least time that the next entry can have
 * @param heapBytes the smallest voter's heap, or {@link Stamp#NO_LIMIT}
 * @param refusing the constraints that have lately refused a commit on this voter
 */
public record Standing(
    StoreSnapshot snapshot,
    FeatureLevel level,
    long position,
    long trail,
    long clockMillis,
    long heapBytes,
    List<Rule> refusing) {}
