package dev.abreast.model;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

  /**
   * Whether it is marked {@code "sees": "all"}. No policy then applies to what it reads, and it
   * needs none.
   */
  default boolean seesAll() {
    return false;
  }

  /** Whether it is a write marked {@code "writes": "all"}. No policy tests what that writes. */
  default boolean writesAll() {
    return false;
  }

  /** A query or a write that {@link #seesAll}. A policy stays as it is. */
  default Definition marked() {
    return this;
  }

  /** A named query. */
  record Query(
      Member member, boolean allowsConsoles, Map<String, DeclaredType> types, boolean seesAll)
      implements Definition {
    public Query(Member member, boolean allowsConsoles) {
      this(member, allowsConsoles, Map.of(), false);
    }

    @Override
    public Query marked() {
      return new Query(member, allowsConsoles, types, true);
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
      Map<String, DeclaredType> types,
      boolean seesAll,
      boolean writesAll)
      implements Definition {
    public Write(Commit commit, boolean allowsConsoles) {
      this(commit, allowsConsoles, Set.of(), Map.of(), Map.of(), false, false);
    }

    @Override
    public Write marked() {
      return new Write(commit, allowsConsoles, seeingAll, messages, types, true, writesAll);
    }

    /** Whether one guard has a mark of its own. */
    public boolean seesAll(int guard) {
      return seeingAll.contains(guard);
    }
  }

  /**
   * Which vertices of a label, or edges of a type, a console may see and write.
   *
   * @param subject the label or the type
   * @param visible a Cypher condition on {@code this} and {@code $auth}
   * @param writable another such condition, or {@link #AS_VISIBLE}. Null means the same. It is
   *     found in a file that gives none, and in a policy that was stored below feature level 11
   */
  record Policy(boolean isOfEdges, String subject, String visible, @Nullable String writable)
      implements Definition {
    /** The condition of what all may see. */
    public static final String PUBLIC = "true";

    /** Stands for the condition of {@code visible}. It is no valid condition itself. */
    public static final String AS_VISIBLE = "visible";

    public Policy(boolean isOfEdges, String subject, String visible) {
      this(isOfEdges, subject, visible, null);
    }

    /**
     * The policy as it is stored from feature level 11 on. Releases before 0.12.0 check writes only
     * by that form.
     */
    public Policy restated() {
      return writable == null ? new Policy(isOfEdges, subject, visible, AS_VISIBLE) : this;
    }

    /** What an element must pass before and after a console writes it. */
    public String writeCondition() {
      return writable == null || writable.equals(AS_VISIBLE) ? visible : writable;
    }

    @Override
    public boolean allowsConsoles() {
      return false;
    }
  }
}
