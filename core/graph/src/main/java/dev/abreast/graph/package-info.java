/**
 * The multi-version graph, and the rules by which commits change it.
 *
 * <p>A {@link dev.abreast.graph.Graph} has one writer at a time. A voter applies log entries, each
 * of which gives at most one {@link dev.abreast.graph.Block}, and a replica replays those blocks.
 * Readers never lock: a {@link dev.abreast.graph.Snapshot} reads one revision for as long as that
 * revision is in history, and {@link dev.abreast.graph.Keys} name what changed between two.
 *
 * <p>A vertex is an {@code int} and an edge a {@code long}, neither of them negative. These handles
 * belong to one {@code Graph} object and never leave the node. Among the revisions in history a
 * handle has one meaning: something that is deleted and made again keeps its handle. A handle is
 * given to something else only after its deletion has left history.
 */
@NullMarked
package dev.abreast.graph;

import org.jspecify.annotations.NullMarked;
