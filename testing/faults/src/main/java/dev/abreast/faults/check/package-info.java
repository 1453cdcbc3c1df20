/**
 * Checks a record against each {@link dev.abreast.faults.check.Promise}, in one pass.
 *
 * <p>Acknowledged commits are replayed, in revision order, into a ledger that keeps every version.
 * A push or a read may arrive before the acknowledgements of the commits that it shows, so its
 * check waits until the ledger has reached its revision.
 */
@NullMarked
package dev.abreast.faults.check;

import org.jspecify.annotations.NullMarked;
