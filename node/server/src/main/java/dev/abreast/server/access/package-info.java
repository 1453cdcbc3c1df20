/**
 * Who may do what on the client port.
 *
 * <p>A node with a secret asks every client for a token. A node without one listens on loopback
 * only, trusts every local program, and keeps out pages from other origins, which a browser would
 * otherwise let through.
 */
@NullMarked
package dev.abreast.server.access;

import org.jspecify.annotations.NullMarked;
