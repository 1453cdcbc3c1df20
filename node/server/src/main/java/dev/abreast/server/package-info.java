/**
 * A node: replication and the live engine, joined to each other and to the client port.
 *
 * <p>{@link dev.abreast.server.Node} starts and stops the parts. A commit is decoded on its
 * socket's thread and handed to replication; replication applies it to the graph and tells the
 * engine; the engine writes pushes on each console's own socket thread.
 */
@NullMarked
package dev.abreast.server;

import org.jspecify.annotations.NullMarked;
