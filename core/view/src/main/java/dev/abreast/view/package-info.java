/**
 * Keeps the result of a query exact as the graph changes, at a cost that follows the change.
 *
 * <p>The {@link dev.abreast.view.Planner} names each distinct query and parameters by a {@link
 * dev.abreast.view.terms.ViewKey}, and makes a {@link dev.abreast.view.View} of it. A view says
 * which keys of the graph it waits on, is told when one is touched, and publishes an immutable
 * {@link dev.abreast.view.Result} for each revision that it is advanced to.
 *
 * <p>A view runs on the operators, which follow a change by taking rows back and adding others. A
 * small one that starts from an id is instead a {@linkplain dev.abreast.view.rowview row view},
 * until anything unusual has it hand over to them. One-off reads always run on the operators, so
 * each check of a view against a read compares the two.
 *
 * <p>Nothing here owns a thread or a clock. Below this package, {@code plan} turns a query into
 * steps, {@code pipeline} runs them, {@code operator} holds each kind of step with its state,
 * {@code eval} computes expressions, and {@code row} holds the rows. No two packages use each
 * other.
 */
@NullMarked
package dev.abreast.view;

import org.jspecify.annotations.NullMarked;
