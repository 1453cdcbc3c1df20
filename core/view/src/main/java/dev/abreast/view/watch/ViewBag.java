package dev.abreast.view.watch;

import dev.abreast.model.BrokenInvariant;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.IntConsumer;

/**
 * The views that share one watch, as a bag of positive ids in a bare array: a node has millions of
 * these, and a set object would double their size. The last element is the count, and the rest is a
 * table with linear probing. A method that changes the bag returns the array to keep.
 */
final class ViewBag {
  private static final int MIN_SLOTS = 2;

  private ViewBag() {}

  static int[] empty() {
    return new int[MIN_SLOTS + 1];
  }

  static int size(int[] bag) {
    return bag[slots(bag)];
  }

  static int[] add(int[] bag, int view) {
    int[] roomy = (size(bag) + 1) * 4 > slots(bag) * 3 ? resized(bag, slots(bag) * 2) : bag;
    place(roomy, view);
    return roomy;
  }

  static int[] remove(int[] bag, int view) {
    int last = slots(bag) - 1;
    int hole = HashCommon.mix(view) & last;
    while (bag[hole] != view) {
      checkWatched(bag[hole] != 0);
      hole = (hole + 1) & last;
    }
    for (int next = (hole + 1) & last; bag[next] != 0; next = (next + 1) & last) {
      if (((next - HashCommon.mix(bag[next])) & last) >= ((next - hole) & last)) {
        bag[hole] = bag[next];
        hole = next;
      }
    }
    bag[hole] = 0;
    int size = --bag[last + 1];
    return size * 8 < last && last >= MIN_SLOTS ? resized(bag, slots(bag) / 2) : bag;
  }

  static long readAhead(int[] bag, int view) {
    return (long) size(bag) + bag[HashCommon.mix(view) & (slots(bag) - 1)];
  }

  static void forEach(int[] bag, IntConsumer visitor) {
    for (int slot = 0; slot < slots(bag); slot++) {
      if (bag[slot] != 0) {
        visitor.accept(bag[slot]);
      }
    }
  }

  static void checkWatched(boolean watched) {
    BrokenInvariant.check(watched, "a view gave up a watch that it did not hold");
  }

  private static int slots(int[] bag) {
    return bag.length - 1;
  }

  private static void place(int[] bag, int view) {
    int last = slots(bag) - 1;
    int slot = HashCommon.mix(view) & last;
    while (bag[slot] != 0) {
      slot = (slot + 1) & last;
    }
    bag[slot] = view;
    bag[last + 1]++;
  }

  private static int[] resized(int[] bag, int slots) {
    int[] resized = new int[slots + 1];
    for (int slot = 0; slot < slots(bag); slot++) {
      if (bag[slot] != 0) {
        place(resized, bag[slot]);
      }
    }
    return resized;
  }
}
