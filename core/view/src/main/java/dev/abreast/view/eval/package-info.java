/**
 * Computes expressions over the row in a {@link dev.abreast.view.eval.Frame}.
 *
 * <p>An expression is compiled once into a tree of {@link dev.abreast.view.eval.Scalar}s, which
 * hold no state and serve every view of a shape. Most read only the frame's slots, which are {@link
 * dev.abreast.view.eval.Registers}. Those that read the graph or the clock do so through the frame,
 * which can record the {@link dev.abreast.view.eval.Reads}.
 */
@NullMarked
package dev.abreast.view.eval;

import org.jspecify.annotations.NullMarked;
