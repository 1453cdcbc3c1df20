/**
 * The client port: HTTP and WebSocket on Netty.
 *
 * <p>Each connection belongs to one socket thread. Its memory is bounded by no longer reading from
 * it: while it doesn't take its answers, has too many commits in flight, or waits for a large
 * message to be decoded elsewhere.
 */
@NullMarked
package dev.abreast.server.port;

import org.jspecify.annotations.NullMarked;
