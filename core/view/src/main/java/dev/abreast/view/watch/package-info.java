/**
 * Finds the views that a change concerns, and no others.
 *
 * <p>A view holds <b>watches</b>. Each names a {@linkplain dev.abreast.graph.Keys key}, a mask of
 * the aspects that matter, and perhaps a {@link dev.abreast.view.watch.Sieve}. The {@link
 * dev.abreast.view.watch.Router} turns what a commit touched into <b>events</b>, each under one
 * key, and the {@link dev.abreast.view.watch.WatchIndex} narrows an event down in three steps:
 *
 * <ol>
 *   <li>The key and the mask find the watches on that vertex, edge list, label or value.
 *   <li>Where a key has many, boxes around their {@linkplain dev.abreast.view.watch.Region regions}
 *       find those that the old or the new values lie in.
 *   <li>Each sieve that is left runs its step's own conditions on the element before and after the
 *       change. Views with equal sieves share that run.
 * </ol>
 *
 * <p>A {@link dev.abreast.view.watch.Relay} reports a vertex's change under the keys that lead to
 * it, so that a view needs one watch for a whole list and none for what is in it. Along a {@link
 * dev.abreast.view.watch.Route}, it does the same for the edges and vertices further on.
 *
 * <p>The invariant: <b>a change that is held back leaves the view's state true</b>, both at the
 * event's revision and at the one before. Whatever is in doubt, such as an error, is let through.
 */
@NullMarked
package dev.abreast.view.watch;

import org.jspecify.annotations.NullMarked;
