package dev.abreast.model;

import java.util.Map;
import java.util.Set;

/**
 * What a name stands for. Parameters that a definition gives are fixed: no caller overrides them.
 */
public sealed interface Definition {
  /** Whether tokens with the role {@code console} may use it. */
  boolean allowsConsoles();

  /** The types that a caller's parameters must have. */
  default Map<String, DeclaredType> types() {
    return Map.of();
  }

  /** A named query. */
  record Query(Member member, boolean allowsConsoles, Map<String, DeclaredType> types)
      implements Definition {
    public Query(Member member, boolean allowsConsoles) {
      this(member, allowsConsoles, Map.of());
    }
  }

  /**
   * A named write: the guards and changes of a commit.
   *
   * @param seeingAll the indexes of the guards from which no policy hides anything
   * @param messages by the index of a guard, what any caller is told if it fails
   */
  record Write(
      Commit commit,
      boolean allowsConsoles,
      Set<Integer> seeingAll,
      Map<Integer, String> messages,
      Map<String, DeclaredType> types)
      implements Definition {
    public Write(Commit commit, boolean allowsConsoles) {
      this(commit, allowsConsoles, Set.of(), Map.of(), Map.of());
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
