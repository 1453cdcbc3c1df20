package dev.abreast.view;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Bounds the plans that shapes keep for later views, by making the oldest forget theirs. A short
 * text can have a plan of a megabyte, and a request that only waits holds its shapes too. A view
 * keeps the plan that it runs. Any thread may call it.
 */
final class PlannedShapes {

  private final long limitBytes;
  private final Queue<Planning> entries = new ArrayDeque<>();
  private long bytes;

  PlannedShapes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** The newest always stays. */
  synchronized void add(Planning planning) {
    entries.add(planning);
    bytes += planning.bytes();
    while (bytes > limitBytes && entries.size() > 1) {
      Planning oldest = entries.remove();
      bytes -= oldest.bytes();
      oldest.shape.forget(oldest);
    }
  }
}
