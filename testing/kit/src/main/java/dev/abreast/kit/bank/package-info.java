/** A workload whose right answers can be worked out as fast as a real cluster gives them. */
@NullMarked
package dev.abreast.kit.bank;

import org.jspecify.annotations.NullMarked;
