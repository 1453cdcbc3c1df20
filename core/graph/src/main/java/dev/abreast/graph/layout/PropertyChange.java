package dev.abreast.graph.layout;

/** What one change is about to do to the properties of a vertex or an edge. */
public interface PropertyChange {
  /** Whether the property with this number comes, goes or gets another value. */
  boolean alters(int number);

  /** The new values of those that it alters, and maybe more. */
  Properties after();
}
