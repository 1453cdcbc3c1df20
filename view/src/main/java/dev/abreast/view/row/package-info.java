/**
 * Rows, and the collections that hold them.
 *
 * <p>A row is an array of values with a weight: how many times it is there or, in a change, how
 * many copies come (positive) or go (negative). Two rows are the same only if no query could tell
 * them apart, so 1 is not 1.0 here.
 */
@NullMarked
package dev.abreast.view.row;

import org.jspecify.annotations.NullMarked;
