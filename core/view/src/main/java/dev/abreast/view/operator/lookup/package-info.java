/**
 * Joins each row with the vertices or edges that it leads to, by a hop, an id, an index or a scan,
 * and watches for changes to them.
 */
@NullMarked
package dev.abreast.view.operator.lookup;

import org.jspecify.annotations.NullMarked;
