package dev.abreast.view;

/** Plans that a {@link Shape} may keep for later views. */
interface KeptPlans {
  /** The memory that keeping them takes. */
  long keptBytes();

  /** Whether the shape still keeps these. */
  boolean isKept();

  /** Has the shape drop them, unless they have been replaced. A race costs only planning again. */
  void forget();
}
