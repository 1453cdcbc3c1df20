/**
 * Joins each row with the vertices or edges that it leads to, by a hop, an id, an index or a scan,
 * and watches for changes to them. One {@link dev.abreast.view.operator.lookup.Lookup} runs a whole
 * {@link dev.abreast.view.operator.lookup.Chain} of such steps.
 */
@NullMarked
package dev.abreast.view.operator.lookup;

import org.jspecify.annotations.NullMarked;
