/**
 * A voter: the graph as the state machine of the Raft log.
 *
 * <p>The leader packs waiting commits into one log entry with its time. Once a majority has the
 * entry on disk, every voter applies it to its graph, which settles guards and retries and hands
 * out revisions. So outcomes are a function of the log alone, and a revision is not a log index.
 */
@NullMarked
package dev.abreast.replication.voter;

import org.jspecify.annotations.NullMarked;
