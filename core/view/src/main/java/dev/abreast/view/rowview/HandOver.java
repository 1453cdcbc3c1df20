package dev.abreast.view.rowview;

/** Says that a query, or one view of it, is for the operators. */
public final class HandOver extends RuntimeException {
  private static final long serialVersionUID = 1;

  HandOver(String reason) {
    super(reason, null, false, false);
  }

  static void unless(boolean suits, String reason) {
    if (!suits) {
      throw new HandOver(reason);
    }
  }
}
