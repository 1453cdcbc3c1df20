/**
 * The meaning of Cypher's operators and functions, as pure functions of values.
 *
 * <p>While a query runs, a value is null, a {@code Boolean}, {@code Long}, {@code Double} or {@code
 * String}, one of a {@link dev.abreast.model.CompoundType}, a {@code List} or {@code Map} of
 * values, a {@link dev.abreast.cypher.value.VertexHandle}, an {@link
 * dev.abreast.cypher.value.EdgeHandle} or a {@link dev.abreast.cypher.value.PathValue}. Handles
 * carry identity alone; properties come through a {@link dev.abreast.cypher.value.GraphReader}.
 * Java's {@code equals} on values holds exactly where the total order ties.
 *
 * <p>Every node must get the same answer, so nothing here depends on the locale, the processor or
 * the free memory. A failure is a {@link dev.abreast.cypher.value.QueryError}.
 */
@NullMarked
package dev.abreast.cypher.value;

import org.jspecify.annotations.NullMarked;
