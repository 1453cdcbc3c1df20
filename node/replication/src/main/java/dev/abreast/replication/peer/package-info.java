/**
 * The authenticated transport between nodes, which carries both Raft and the feed.
 *
 * <p>A {@link dev.abreast.replication.peer.Link} is one TCP connection with whole, ordered messages
 * in both directions. No message passes until each end has proved that it knows the cluster secret,
 * which itself is never sent. Nothing here blocks, reconnects or resends: a link that fails is
 * reported closed, once, and what to do next is up to its user.
 */
@NullMarked
package dev.abreast.replication.peer;

import org.jspecify.annotations.NullMarked;
