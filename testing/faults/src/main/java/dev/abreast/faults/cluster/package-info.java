/**
 * Real node processes on loopback, and the faults that strike them. It needs Linux, but not root.
 */
@NullMarked
package dev.abreast.faults.cluster;

import org.jspecify.annotations.NullMarked;
