package dev.abreast.model;

/**
 * Told of the memory that one piece of work takes, as it takes it. One thread uses it at a time.
 */
public interface MemoryCharge {
  /** For work that is small, or that no client causes. */
  MemoryCharge NONE = bytes -> {};

  /** Throws to stop the work, if it may not have this much more. A negative amount is freed. */
  void add(long bytes);

  /**
   * Throws if the work could never have this much more, even alone. It is for memory that a later
   * step charges by itself, while this work's is still held.
   */
  default void expect(long bytes) {}
}
