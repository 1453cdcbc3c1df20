/**
 * The messages between clients and nodes, and their JSON.
 *
 * <p>A client sends {@link dev.abreast.protocol.Request}s and a node sends {@link
 * dev.abreast.protocol.Response}s, one JSON object in each WebSocket message. HTTP carries the same
 * objects without {@code op} and {@code id}.
 *
 * <p>The two directions are read differently. A request is read strictly: an unknown or repeated
 * field is refused, so that a misspelt guard is never dropped. A response is read leniently:
 * unknown fields and ops are skipped, so that an old client works with a new node.
 *
 * <p>Every static method here may be called from any thread.
 */
@NullMarked
package dev.abreast.protocol;

import org.jspecify.annotations.NullMarked;
