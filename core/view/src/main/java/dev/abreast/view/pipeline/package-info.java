/**
 * A finished plan, and the loop that runs its operators for one view, by the rule that {@code
 * dev.abreast.view.operator} states.
 */
@NullMarked
package dev.abreast.view.pipeline;

import org.jspecify.annotations.NullMarked;
