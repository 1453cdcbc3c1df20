/**
 * Checks a record against each {@link dev.abreast.kit.check.Promise}, in one pass.
 *
 * <p>Accepted commits are replayed, in revision order, into a {@link dev.abreast.kit.check.Model}
 * that keeps every version. The fault suite learns of them from their acknowledgements. A push or a
 * read may arrive before those, so its check waits until the model has reached its revision. A test
 * that runs the nodes in its own process reads their log instead, and may check what no socket
 * shows against the same {@link dev.abreast.kit.check.Verdict}.
 */
@NullMarked
package dev.abreast.kit.check;

import org.jspecify.annotations.NullMarked;
