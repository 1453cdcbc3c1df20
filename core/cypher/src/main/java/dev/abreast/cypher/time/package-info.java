/**
 * Cypher's dates, times and durations, as pure functions of values.
 *
 * <p>Nothing here reads a clock, the machine's zone, or the JDK's rules for zones: see {@link
 * dev.abreast.cypher.time.Zone}. A bad argument throws {@link java.time.DateTimeException}, and an
 * overflow {@link java.lang.ArithmeticException}.
 */
@NullMarked
package dev.abreast.cypher.time;

import org.jspecify.annotations.NullMarked;
