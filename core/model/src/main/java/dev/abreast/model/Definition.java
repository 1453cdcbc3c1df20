package dev.abreast.model;

import java.util.Set;

/**
 * What a name stands for. Parameters that a definition gives are fixed: no caller overrides them.
 */
public sealed interface Definition {
  /** Whether tokens with the role {@code console} may use it. */
  boolean allowsConsoles();

  /** A named query. */
  record Query(Member member, boolean allowsConsoles) implements Definition {}

  /**
   * A named write: the guards and changes of a commit.
   *
   * @param seeingAll the indexes of the guards from which no policy hides anything
   */
  record Write(Commit commit, boolean allowsConsoles, Set<Integer> seeingAll)
      implements Definition {
    public Write(Commit commit, boolean allowsConsoles) {
      this(commit, allowsConsoles, Set.of());
    }

    public boolean seesAll(int guard) {
      return seeingAll.contains(guard);
    }
  }

  /**
   * Which vertices of a label, or edges of a type, a console may see.
   *
   * @param subject the label or the type
   * @param visible a Cypher condition on {@code this} and {@code $auth}
   */
  record Policy(boolean isOfEdges, String subject, String visible) implements Definition {
    /** The condition of what all may see. */
    public static final String PUBLIC = "true";

    @Override
    public boolean allowsConsoles() {
      return false;
    }
  }
}
