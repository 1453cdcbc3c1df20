/**
 * The clients of a run: writers, readers and consoles, all on the Java client.
 *
 * <p>Eight writers move money between accounts, move accounts between teams under guards, and
 * delete and remake accounts. Each commit also adds one to its writer's counter, so a lost or
 * repeated commit stays visible. One commit in a hundred is sent again through another node, at
 * once or up to 20 s later. Every 10 s a hot commit changes 60% of the consoles.
 *
 * <p>Each console watches a team's accounts, their sum, the richest two and a two-hop list, and
 * some modify their groups. One reader stays on each node, whatever happens to it, and makes all
 * three kinds of read. At the end it reads everything. One more client follows the change feed.
 */
@NullMarked
package dev.abreast.faults.load;

import org.jspecify.annotations.NullMarked;
