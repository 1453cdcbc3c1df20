/**
 * Joins each row with the result of another query: a subquery that runs within the view, or a part
 * that many views share.
 */
@NullMarked
package dev.abreast.view.operator.nested;

import org.jspecify.annotations.NullMarked;
