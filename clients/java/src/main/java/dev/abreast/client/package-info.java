/**
 * The Java client. Start at {@link dev.abreast.client.Client}.
 *
 * <p>A client holds one connection at a time. Its {@code Link} chooses the node, and replaces a
 * connection that closes or falls silent. Its {@code Session} holds the unfinished operations
 * (calls, groups and change feeds), and starts each of them again on every new connection: a commit
 * under the same retry key, a group from the last revision that it received.
 *
 * <p>All of that is a state machine on the one thread of an {@link dev.abreast.client.Environment},
 * which also supplies its sockets, timers and randomness. So a simulation runs the same code.
 */
@NullMarked
package dev.abreast.client;

import org.jspecify.annotations.NullMarked;
