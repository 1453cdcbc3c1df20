/**
 * Short-lived indexes of single hubs, so that many views can each start from a few of a hub's edges
 * without each reading them all.
 *
 * <p>A hub is copied as of one revision, with a sorted column for each value that views ask about.
 * The copy is never updated. Instead, the edges that have changed since are noted, and selected by
 * values that are read once after each change. So a selection holds at least the edges that were
 * asked for, at any revision near the copy's, and the caller tests each against the graph.
 *
 * <p>{@link dev.abreast.view.hub.Backlinks} shares the other direction: the ways into a hub whose
 * properties have changed, at one revision.
 */
@NullMarked
package dev.abreast.view.hub;

import org.jspecify.annotations.NullMarked;
