/**
 * The record of a run: every message that a client sent or received, in one order.
 *
 * <p>A message is recorded before it is sent and after it is received. So if one event precedes
 * another here, the cluster cannot have seen them the other way round. Messages are taken at the
 * socket, before the client library can hide a faulty one.
 */
@NullMarked
package dev.abreast.kit.history;

import org.jspecify.annotations.NullMarked;
