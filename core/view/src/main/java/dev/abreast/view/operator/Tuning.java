package dev.abreast.view.operator;

/**
 * The points at which operators change their ways. None affects a result. Tests lower them, so that
 * small graphs take every path.
 *
 * @param spareRows how many rows a ranking keeps beyond those that it shows, at the least
 * @param fewVertices how many vertices a lookup may always watch one by one
 * @param fewTouches how many touches are always followed up, rather than starting over
 * @param slice about how many units of work come between two chances to stop
 */
public record Tuning(int spareRows, int fewVertices, int fewTouches, int slice) {
  public static final Tuning DEFAULT = new Tuning(16, 256, 64, 256);
}
