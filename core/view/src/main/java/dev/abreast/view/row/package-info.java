/**
 * Rows, and the collections that hold them.
 *
 * <p>A row is an array of values with a weight: how many times it is there or, in a change, how
 * many copies come (positive) or go (negative). Two rows are the same only if no query could tell
 * them apart, so 1 is not 1.0 here.
 *
 * <p>A node holds millions of rows, and each view is cold when it is woken. So what is kept lies in
 * byte arrays: a {@link dev.abreast.view.row.FlatTable} for rows that are looked up, and the leaves
 * of a {@link dev.abreast.view.row.RowTree} for rows in order. A row is then one cache miss and no
 * object, where it would be an array and an object for each value. A view's small arrays lie
 * together on its {@link dev.abreast.view.row.Shelf}.
 */
@NullMarked
package dev.abreast.view.row;

import org.jspecify.annotations.NullMarked;
