/**
 * Moves a graph between files and a cluster, from the client's side.
 *
 * <p>An {@link dev.abreast.transfer.Import} reads its files twice: once to check every line and
 * settle the types, so that a faulty file loads nothing, and once to cut them into batches. A
 * {@link dev.abreast.transfer.Loader} applies those in order and exactly once, across
 * interruptions, by the count in its {@link dev.abreast.model.Job}. An {@link
 * dev.abreast.transfer.Export} turns a private copy of the graph back into such batches.
 *
 * <p>Faulty input is an {@code IllegalArgumentException} that names the file, the line and the
 * cause.
 */
@NullMarked
package dev.abreast.transfer;

import org.jspecify.annotations.NullMarked;
