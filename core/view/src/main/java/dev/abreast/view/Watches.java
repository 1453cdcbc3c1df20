package dev.abreast.view;

/**
 * Hears what a view waits on, from the thread that runs the view.
 *
 * <p>Watches are counted: a view may watch the same key and mask more than once, and then unwatches
 * it as often. A watch that begins while the view reads revision R is for changes after R.
 */
public interface Watches {
  /** The view must be touched when {@code key} changes in an aspect that is in {@code mask}. */
  void watch(long key, long mask);

  /** Ends one watch that was begun with these very arguments. */
  void unwatch(long key, long mask);
}
