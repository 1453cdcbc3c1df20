package dev.abreast.view.watch;

/**
 * Hears what a view waits on, from the thread that runs the view.
 *
 * <p>Everything is counted: what a view begins twice, it ends twice. A watch that begins while the
 * view reads revision R is for changes after R.
 */
public interface Watches {
  /** In place of a sieve's number: every change passes. */
  int NO_SIEVE = 0;

  /**
   * The view must be touched when {@code key} changes in an aspect that is in {@code mask}, unless
   * the sieve holds the change back.
   */
  void watch(long key, long mask, int sieve);

  /** Ends one watch that was begun with these very arguments. */
  void unwatch(long key, long mask, int sieve);

  /** The number by which watches name a sieve, until it is released. */
  int hold(Sieve sieve);

  void release(int sieve);

  /** Begins or ends the need for a relay of some aspects. */
  void relay(Relay relay, long mask, boolean on);
}
