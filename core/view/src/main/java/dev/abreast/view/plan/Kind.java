package dev.abreast.view.plan;

/** What a plan knows of a value, besides that it may be null. */
enum Kind {
  /** It is no vertex, edge or path, and holds none. */
  PLAIN,
  VERTEX,
  EDGE,
  ANY;

  /** The kind of a value made from one of this kind, such as a list of them, or an element. */
  Kind derived() {
    return this == PLAIN ? PLAIN : ANY;
  }
}
