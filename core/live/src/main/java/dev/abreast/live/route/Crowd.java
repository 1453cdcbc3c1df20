package dev.abreast.live.route;

import dev.abreast.model.BrokenInvariant;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The views that share one watch, as a bag of positive ids in a bare array: a node has millions of
 * these, and a set object would double their size. The last element is the count, and the rest is a
 * table with linear probing. A method that changes the bag returns the array to keep.
 */
final class Crowd {
  private static final int MIN_SLOTS = 4;

  private Crowd() {}

  static int[] of(int view, int other) {
    return add(add(new int[MIN_SLOTS + 1], view), other);
  }

  static int size(int[] crowd) {
    return crowd[slots(crowd)];
  }

  static int[] add(int[] crowd, int view) {
    int[] roomy = size(crowd) * 4 >= slots(crowd) * 3 ? resized(crowd, slots(crowd) * 2) : crowd;
    place(roomy, view);
    return roomy;
  }

  static int[] remove(int[] crowd, int view) {
    int last = slots(crowd) - 1;
    int hole = HashCommon.mix(view) & last;
    while (crowd[hole] != view) {
      checkWatched(crowd[hole] != 0);
      hole = (hole + 1) & last;
    }
    for (int next = (hole + 1) & last; crowd[next] != 0; next = (next + 1) & last) {
      if (((next - HashCommon.mix(crowd[next])) & last) >= ((next - hole) & last)) {
        crowd[hole] = crowd[next];
        hole = next;
      }
    }
    crowd[hole] = 0;
    int size = --crowd[last + 1];
    return size * 8 < last && last >= MIN_SLOTS ? resized(crowd, slots(crowd) / 2) : crowd;
  }

  static void collect(int[] crowd, IntArrayList views) {
    for (int slot = 0; slot < slots(crowd); slot++) {
      if (crowd[slot] != 0) {
        views.add(crowd[slot]);
      }
    }
  }

  static void checkWatched(boolean watched) {
    BrokenInvariant.check(watched, "a view gave up a watch that it did not hold");
  }

  private static int slots(int[] crowd) {
    return crowd.length - 1;
  }

  private static void place(int[] crowd, int view) {
    int last = slots(crowd) - 1;
    int slot = HashCommon.mix(view) & last;
    while (crowd[slot] != 0) {
      slot = (slot + 1) & last;
    }
    crowd[slot] = view;
    crowd[last + 1]++;
  }

  private static int[] resized(int[] crowd, int slots) {
    int[] resized = new int[slots + 1];
    for (int slot = 0; slot < slots(crowd); slot++) {
      if (crowd[slot] != 0) {
        place(resized, crowd[slot]);
      }
    }
    return resized;
  }
}
