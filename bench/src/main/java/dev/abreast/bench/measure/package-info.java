/**
 * Turns answers and pushes into figures. Every time is in nanoseconds on the coordinator's {@link
 * dev.abreast.bench.measure.Clock}, and every latency runs from when a commit was due, not sent.
 */
@NullMarked
package dev.abreast.bench.measure;

import org.jspecify.annotations.NullMarked;
