/**
 * What {@link dev.abreast.model.Constraint}s mean for stored data.
 *
 * <p>Every voter checks what a commit has touched, before it keeps the commit. A new constraint is
 * first <b>on trial</b>: it refuses nothing, but a commit that breaks it spoils the trial. A node
 * meanwhile scans the older data, and then asks the log to adopt it. The log does so only if the
 * trial has lasted since before the scan. So nothing is refused by a constraint that fails to be
 * added, and an interrupted attempt leaves nothing to clean up. journal/constraints.md has the
 * reasons.
 */
@NullMarked
package dev.abreast.graph.constraint;

import org.jspecify.annotations.NullMarked;
