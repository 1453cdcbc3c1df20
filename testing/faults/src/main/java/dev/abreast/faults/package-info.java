/**
 * The fault suite's commands. A run puts a {@code load} on a {@code cluster} while faults strike
 * it, writes the clients' {@code history} to disk, and has a {@code check} follow that record.
 */
@NullMarked
package dev.abreast.faults;

import org.jspecify.annotations.NullMarked;
