/** Aggregates and DISTINCT: one row for each group, from which any input row can be taken back. */
@NullMarked
package dev.abreast.view.operator.reduce;

import org.jspecify.annotations.NullMarked;
