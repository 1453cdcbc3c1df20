package dev.abreast.view.operator;

/**
 * A lookup that has walked far for one row, as from a hub or for a very common value. Another plan
 * may suit this view better than the one that suits most.
 *
 * @param site what the planner calls the lookup
 * @param walked at least how many elements that row leads to
 */
public record Surprise(Object site, long walked) {
  /** Each is this many times larger than the last of its walk. */
  public static final int GROWTH = 4;

  /** A guess at all that the row leads to. */
  public long fanOut() {
    return GROWTH * walked;
  }
}
