/**
 * Sorts rows and keeps a range of them. The last step of every plan is a sort, which holds the
 * result.
 */
@NullMarked
package dev.abreast.view.operator.sort;

import org.jspecify.annotations.NullMarked;
