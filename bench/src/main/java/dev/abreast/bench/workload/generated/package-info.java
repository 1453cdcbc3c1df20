/**
 * Workloads drawn from a seed, to find the schemas and queries that cost an engine far more than
 * they change.
 *
 * <p>Every seed is an application of one broad family: users work in teams on the items of a board,
 * boards belong to tenants, and items have tags, prerequisites and a history. The seed draws the
 * {@code Schema} (sizes, skews, id types, edge directions, property names, the order of the files),
 * some {@code Panel}s, and how often each {@code Facet} of an item is written. The ranges come from
 * what applications do, and from no engine. Seeds from 200 on also draw a panel each of paths,
 * stored points, times and second labels.
 *
 * <p>A seed stays reasonable in two ways. Each panel could be kept by hand with a sorted index or a
 * running sum, and no result is shared by more than about 500 consoles, except the hot one. And
 * each panel estimates how many items' writes change it, from which the {@code Mix} thins the
 * writes with ones that nobody watches, or adds to them, until a commit changes about two groups.
 */
@NullMarked
package dev.abreast.bench.workload.generated;

import org.jspecify.annotations.NullMarked;
