package dev.abreast.model;

/**
 * What a name stands for. Parameters that a definition gives are fixed: no caller overrides them.
 */
public sealed interface Definition {
  /** Whether tokens with the role {@code console} may use it. */
  boolean allowsConsoles();

  /** A named query. */
  record Query(Member member, boolean allowsConsoles) implements Definition {}

  /** A named write: the guards and changes of a commit. */
  record Write(Commit commit, boolean allowsConsoles) implements Definition {}
}
