/**
 * Everything between "the graph reached revision R" and "these bytes go to this console".
 *
 * <p>Four kinds of task take part, and each piece of mutable state belongs to one of them.
 *
 * <ul>
 *   <li><b>Routers</b> take new revisions in batches, and find the views that they concern in the
 *       watch index.
 *   <li>The <b>coordinator</b> gives the views those changes, advances a few itself, and cuts
 *       groups. It works in turns, one at a time, on any thread. When one cause wakes many views or
 *       groups, it takes them in slices, between later batches.
 *   <li><b>Workers</b> and the <b>slow lane</b> borrow views from it: workers the other views of a
 *       batch (at a low priority if they are thousands), the slow lane first evaluations and views
 *       that passed their budget. The coordinator never waits for either.
 *   <li>Each {@link dev.abreast.live.console.Lane} serves the consoles of one socket thread. It
 *       holds their cursors, and turns the newest cut of a group into a snapshot or a delta.
 * </ul>
 *
 * <p>A view is <b>current</b> when its newest version holds at the node's revision, and otherwise
 * <b>behind</b>. A <b>cut</b> is one revision with the version of every member at that revision. A
 * group with a member that stays behind has one cut in progress, whose revision is the target of
 * that member's next advance. A console has a cursor and no queue, so one that stalls holds two
 * cuts for each group and nothing of the graph.
 *
 * <p>A group that costs more than its share, or has asked for a gap, is <b>paused</b> between its
 * cuts. A view that only such groups use is <b>parked</b> until one of them needs it.
 *
 * <p>The package owns no socket, thread or clock. All are handed in as {@link
 * dev.abreast.live.terms.Host}, so a test can run it on one thread in any order.
 */
@NullMarked
package dev.abreast.live;

import org.jspecify.annotations.NullMarked;
