/**
 * Holds a share of the consoles. Socket threads only read and stamp; each {@code ConsoleThread}
 * thread then parses, applies and checks the pushes of its consoles, so that this work delays no
 * stamp.
 */
@NullMarked
package dev.abreast.bench.consoles;

import org.jspecify.annotations.NullMarked;
