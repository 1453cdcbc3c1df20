/**
 * How a leader turns commits into log entries that hold no query.
 *
 * <p>The {@link dev.abreast.graph.decide.Sequencer} keeps commits in their order of arrival.
 * Workers run their queries on committed snapshots, and note what they read. One thread at a time
 * then <b>settles</b> them in order: a decision stands if no commit between its snapshot and its
 * place writes what it read. Otherwise the queries run again, over what the commits that have yet
 * to apply will do. That is mostly a <b>slice</b> of their changes, and else an <b>overlay</b> of
 * all.
 *
 * <p>The leader never changes its graph, and all that it knows here is a plan. The log checks that
 * plan as it applies: see {@link dev.abreast.graph.Turn}. journal/deciding-on-the-leader.md has the
 * argument.
 */
@NullMarked
package dev.abreast.graph.decide;

import org.jspecify.annotations.NullMarked;
