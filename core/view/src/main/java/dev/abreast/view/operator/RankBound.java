package dev.abreast.view.operator;

/** How far down its ranking one view looks. Earlier steps drop most rows that rank later. */
public interface RankBound {
  /** Whether this step is the ranking, and the frame's row lies past the bound. */
  boolean excludes(Step ranking, Run run);

  /** Whether just one of two ranks, which are not those of strings, lies past the bound. */
  boolean divides(long rank, long other);
}
