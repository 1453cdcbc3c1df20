/**
 * The words that every module shares: values, commits, results and errors.
 *
 * <p>A <b>value</b> is a plain object: {@code null}, {@code Boolean}, {@code Long}, {@code Double},
 * {@code String}, one of a {@link dev.abreast.model.CompoundType}, a {@code List} of values, a
 * {@code Map} from strings to values, or a {@link dev.abreast.model.Vertex}, {@link
 * dev.abreast.model.Edge} or {@link dev.abreast.model.Path}. A stored <b>property</b> is a boolean,
 * a number, a string, a point, a temporal value or a list of those. Nobody changes a list or map
 * after handing it on.
 */
@NullMarked
package dev.abreast.model;

import org.jspecify.annotations.NullMarked;
