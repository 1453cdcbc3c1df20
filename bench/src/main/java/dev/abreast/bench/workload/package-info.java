/**
 * Workloads: a graph, the group that each console watches, and a stream of commits.
 *
 * <p>A generator is a pure function of its sizes and seed, and holds nothing in proportion to the
 * graph's history, so it streams at any scale. {@link dev.abreast.bench.workload.WorkloadFolder} is
 * the same thing on disk, which is all that the load generator knows.
 */
@NullMarked
package dev.abreast.bench.workload;

import org.jspecify.annotations.NullMarked;
