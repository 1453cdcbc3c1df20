/**
 * A node's warm-up: made-up consoles and commits on a scratch graph, which get the code of
 * subscribing, committing and pushing compiled before real consoles depend on it.
 *
 * <p>A {@link dev.abreast.server.warm.Rehearsal} plays it. The {@code Script} says what happens,
 * the {@code WarmUpClients} play the clients, and {@link dev.abreast.server.warm.ScratchCluster}
 * stands in for replication. Nothing here touches the node's own graph, files or peers.
 */
@NullMarked
package dev.abreast.server.warm;

import org.jspecify.annotations.NullMarked;
