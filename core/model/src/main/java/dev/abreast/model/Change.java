package dev.abreast.model;

/** One step of a commit. */
public sealed interface Change {
  /** Creates the vertex if absent, and updates its properties. */
  record Put(VertexId vertex, Update update) implements Change {}

  /** Removes the vertex and its edges, if it exists. */
  record Delete(VertexId vertex) implements Change {}

  /** Creates the edge if absent, and updates its properties. Both ends must exist. */
  record Link(EdgeId edge, Update update) implements Change {}

  /** Removes every edge that matches. */
  record Unlink(EdgePattern edges) implements Change {}

  /**
   * Runs a Cypher statement that writes. It sees the changes before it. A {@linkplain Member#named
   * name} in its place calls a named write, and must be the commit's only change.
   */
  record Cypher(Member statement) implements Change {}
}
