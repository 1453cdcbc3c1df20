package dev.abreast.graph;

/** Which edges of a vertex: those that leave it, or those that arrive. A self-loop is both. */
public enum Direction {
  OUT,
  IN;

  public Direction reverse() {
    return this == OUT ? IN : OUT;
  }
}
