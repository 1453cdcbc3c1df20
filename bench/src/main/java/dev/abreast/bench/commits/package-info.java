/** Sends a workload's commits, safely across failures, and records what became of each. */
@NullMarked
package dev.abreast.bench.commits;

import org.jspecify.annotations.NullMarked;
