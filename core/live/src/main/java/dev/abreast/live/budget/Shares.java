package dev.abreast.live.budget;

/**
 * How much one console's subject may hold of something that a node has for all: twice what is left.
 * So one alone gets two thirds, the next two thirds of the rest, and a subject that holds little is
 * served until next to nothing is left.
 */
public final class Shares {
  private Shares() {}

  public static boolean allows(long held, long free) {
    return held / 2.0 <= free;
  }
}
