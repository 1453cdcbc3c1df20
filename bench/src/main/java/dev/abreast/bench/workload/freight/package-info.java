/**
 * The freight workload: a haulier's control room.
 *
 * <pre>
 * (Dispatcher)-[:WORKS_AT]->(Depot)-[:ROUTE {minutes, km}]->(Depot)
 * (Dispatcher)-[:MANAGES]->(Truck)-[:BASED_AT]->(Depot)      (Driver)-[:DRIVES]->(Truck)
 * (Dispatcher)-[:COVERS]->(Depot)                            only the few who plan the network
 * every load:   (Load)-[:FROM]->(Depot)   (Load)-[:TO]->(Depot)
 * under way:    (Dispatcher)-[:OWNS]->(Load)-[:ON]->(Truck)  (Load)-[:DUE_AT]->(Depot)
 * delivered:    (Dispatcher)-[:BOOKED]->(Load)-[:RODE]->(Truck)  (Load)-[:BY]->(Driver)
 * </pre>
 *
 * <p>A load's owner always manages the truck that it is on, so the {@code trucks} and {@code loads}
 * panels show one assignment from both sides. Each network has a hub depot on its best routes. The
 * mainland has 60% of the depots, and its hub is the one that hot commits close and open.
 */
@NullMarked
package dev.abreast.bench.workload.freight;

import org.jspecify.annotations.NullMarked;
