/**
 * A whole cluster and its clients on one thread, with time, the network and every choice drawn from
 * one seed.
 *
 * <p>The graph, the views, the live engine, the feed, the codecs and the Java client are the
 * shipped code. Models stand in for Raft, the disks and the server's sockets and threads. The
 * {@link dev.abreast.simulation.History} applies the log to the oracle, and everything that a
 * client is told is checked against that, under one {@link dev.abreast.simulation.Promise} or
 * another.
 */
package dev.abreast.simulation;
