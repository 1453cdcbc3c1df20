package dev.abreast.protocol;

import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message from a client. Maps of members keep the order in which the client wrote them. */
public sealed interface Request {
  /** Chosen by the client and repeated in every answer; {@link Protocol#NO_ID} if there is none. */
  long id();

  /** Has the node answer the commits that it has taken, and then close. Its id is optional. */
  record Leave(long id) implements Request {}

  /** Presents a token, first and again before it expires. Its id is optional. */
  record Auth(long id, String token) implements Request {
    /** Leaves the token out, so that it cannot reach a log. */
    @Override
    public String toString() {
      return "Auth[id=" + id + "]";
    }
  }

  /** Applies a commit. */
  record Commit(long id, dev.abreast.model.Commit commit, Attempt attempt) implements Request {
    public Commit(long id, dev.abreast.model.Commit commit) {
      this(id, commit, Attempt.ANY);
    }
  }

  /** What a commit's request says about its earlier attempts. */
  enum Attempt {
    /** Nothing. */
    ANY,
    /** Its sender knows of none that may apply, and so can still move its deadline. */
    FIRST,
    /** They went to the cluster that this one has replaced, so it may only be looked up. */
    AFTER_RECOVERY
  }

  /**
   * Reads a group once.
   *
   * @param cluster the one whose revision {@code freshness} names, if the client says so
   * @param as the claims of a console, if a reader wants what that would get
   * @param page the part that is wanted of the only member's result, which may then be of any
   *     length
   */
  record Query(
      long id,
      Map<String, Member> members,
      Freshness freshness,
      long waitMillis,
      @Nullable String cluster,
      @Nullable Map<String, @Nullable Object> as,
      @Nullable Page page)
      implements Request {
    public Query(
        long id,
        Map<String, Member> members,
        Freshness freshness,
        long waitMillis,
        @Nullable String cluster,
        @Nullable Map<String, @Nullable Object> as) {
      this(id, members, freshness, waitMillis, cluster, as, null);
    }

    public Query(
        long id,
        Map<String, Member> members,
        Freshness freshness,
        long waitMillis,
        @Nullable String cluster) {
      this(id, members, freshness, waitMillis, cluster, null);
    }

    public Query(long id, Map<String, Member> members, Freshness freshness, long waitMillis) {
      this(id, members, freshness, waitMillis, null);
    }
  }

  /** At most {@code rows} rows of a result, from the one at position {@code from}. */
  record Page(long from, int rows) {}

  /**
   * Starts or resumes a group.
   *
   * @param min the least revision of the first push, or {@link Protocol#NONE}
   * @param after the last revision that the client received, or {@link Protocol#NONE}
   * @param mark the one that came with {@code after}, or {@link Protocol#NONE}
   * @param fingerprint the last fingerprint that the client received; only beside {@code after}
   * @param everyMillis the least gap between pushes
   */
  record Subscribe(
      long id,
      Map<String, Member> members,
      long min,
      long after,
      long mark,
      @Nullable String fingerprint,
      long waitMillis,
      long everyMillis)
      implements Request {
    /** A group that is pushed as soon as it changes. */
    public Subscribe(
        long id,
        Map<String, Member> members,
        long min,
        long after,
        @Nullable String fingerprint,
        long waitMillis) {
      this(id, members, min, after, Protocol.NONE, fingerprint, waitMillis, 0);
    }

    /** A new group, as fresh as a read with no minimum. */
    public Subscribe(long id, Map<String, Member> members) {
      this(id, members, Protocol.NONE, Protocol.NONE, null, Freshness.DEFAULT_WAIT_MILLIS);
    }
  }

  /** Asks for a push of a group at {@code min} or later. */
  record Sync(long id, long min) implements Request {}

  /**
   * Changes a group's members. No name is in both {@code set} and {@code drop}.
   *
   * @param skipped members that are only checked: a fault in one refuses the change
   */
  record Modify(long id, Map<String, Member> set, List<String> drop, List<Member> skipped)
      implements Request {
    public Modify(long id, Map<String, Member> set, List<String> drop) {
      this(id, set, drop, List.of());
    }
  }

  /** Ends a group or a change feed. */
  record Unsubscribe(long id) implements Request {}

  /**
   * Starts a feed of every revision later than {@code after}, whose mark may be given.
   *
   * @param inParts whether the client takes a long revision in several messages
   */
  record Changes(long id, long after, long mark, boolean inParts) implements Request {
    public Changes(long id, long after) {
      this(id, after, Protocol.NONE, false);
    }
  }

  /**
   * Asks for the plans of some members, perhaps {@code as} a console with some claims gets them.
   */
  record Explain(long id, Map<String, Member> members, @Nullable Map<String, @Nullable Object> as)
      implements Request {
    public Explain(long id, Map<String, Member> members) {
      this(id, members, null);
    }
  }

  /**
   * A message that the decoder refused. Unless it was a modify, its answer ends the group that has
   * its id.
   *
   * @param op the message's op, where that could be read
   */
  record Invalid(long id, @Nullable String op, Failure failure) implements Request {
    public boolean isModify() {
      return "modify".equals(op);
    }

    public Response.Refused answer() {
      return new Response.Refused(id, failure, isModify() ? op : null, List.of());
    }
  }
}
