/** The clients of a run: writers, readers and consoles, all on the Java client. */
@NullMarked
package dev.abreast.faults.load;

import org.jspecify.annotations.NullMarked;
