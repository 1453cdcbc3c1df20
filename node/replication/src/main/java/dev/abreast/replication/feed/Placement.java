package dev.abreast.replication.feed;

import java.util.List;

/**
 * Where a new client should settle.
 *
 * @param isHere whether that is this node. If not, it is the first of the others
 * @param others the URLs of a few other nodes that take consoles, best first
 */
public record Placement(boolean isHere, List<String> others) {}
