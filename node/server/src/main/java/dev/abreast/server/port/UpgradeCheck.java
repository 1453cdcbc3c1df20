package dev.abreast.server.port;

import dev.abreast.cypher.Cypher.Source;
import dev.abreast.cypher.check.Corrections;
import dev.abreast.cypher.syntax.SearchCalls;
import dev.abreast.cypher.value.Edition;
import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.Envelope;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.OutcomeCodec;
import dev.abreast.graph.decide.Rehearsal;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Cache;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one commit from a feature level that would decide it wrongly. Such a commit only asks the
 * log for the outcome of an earlier attempt. If there is none, its client is told to try again.
 */
final class UpgradeCheck {
  /** From this level on, no query has to wait. */
  private static final FeatureLevel SOUND = FeatureLevel.EIGHT;

  private static final long WAIT_MILLIS = 1000;
  private static final int CACHED_CHARS = 1 << 18;

  private record Asked(Source source, boolean isGivenMaps) {}

  private static final Cache<Asked, Boolean> MUST_WAIT = new Cache<>(CACHED_CHARS);

  final FeatureLevel level;

  /** A replica with an empty graph takes the level to be the newest. */
  private final boolean isLevelKnown;

  private final Graph graph;
  private final Runnable askForLevel;
  private @Nullable String reason;
  private int loadGuard = Failure.NONE;

  /**
   * Checks for the cluster of this graph.
   *
   * @param askForLevel has the cluster make a revision, since only that tells a replica of a rise
   */
  UpgradeCheck(Graph graph, Runnable askForLevel) {
    this.graph = graph;
    this.askForLevel = askForLevel;
    boolean isEmpty = graph.revision() == 0;
    level = graph.level();
    isLevelKnown = !isEmpty || level != FeatureLevel.NEWEST;
  }

  /** Takes each query and statement of the commit. */
  void note(Member member, boolean mayWrite) {
    if (level == FeatureLevel.ONE || level.atLeast(SOUND)) {
      return;
    }
    boolean isGivenMaps =
        member.params().values().stream().anyMatch(value -> holds(value, Map.class::isInstance));
    var asked = new Asked(new Source(member.query(), null, mayWrite, level.edition()), isGivenMaps);
    Boolean mustWait = MUST_WAIT.get(asked);
    if (mustWait == null) {
      mustWait =
          SearchCalls.areIn(member.query(), mayWrite)
              || (level.edition() != Edition.NEWEST
                  && Corrections.concern(asked.source, isGivenMaps));
      MUST_WAIT.put(asked, mustWait, member.query().length());
    }
    if (mustWait) {
      holdBack("a query that the older nodes would answer otherwise");
    }
  }

  /** Whether a value, or anything in it, passes a test. */
  static boolean holds(@Nullable Object value, Predicate<@Nullable Object> test) {
    if (test.test(value)) {
      return true;
    }
    Object inner = value instanceof Map<?, ?> map ? map.values() : value;
    if (inner instanceof Collection<?> parts) {
      for (Object part : parts) {
        if (holds(part, test)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Has the commit wait, since it is or has what these words say. */
  void holdBack(String what) {
    reason = what;
  }

  /**
   * Gives a console's write a last guard against a half-loaded graph, at the levels that know of no
   * such thing. This node may not have seen the load begin.
   */
  void guardAgainstLoad(List<Guard> guards) {
    if (!level.atLeast(FeatureLevel.NINE)) {
      loadGuard = guards.size();
      guards.add(new Guard.Absent(HalfLoaded.MARK));
    }
  }

  /**
   * What to send for an encoded commit.
   *
   * @throws AbreastException {@code overloaded} if it must wait, and can't be a retry
   */
  byte[] finish(byte[] commit) {
    if (!isLevelKnown && CommitFormat.hasQueries(commit)) {
      return Envelope.raisedTo(SOUND, commit);
    }
    if (reason == null
        && level == FeatureLevel.TWO
        && CommitFormat.hasQueries(commit)
        && Rehearsal.mayLackMemory(commit, graph)) {
      holdBack("a statement that takes this much memory");
    }
    if (reason != null && !CommitFormat.hasRetryKey(commit)) {
      throw new AbreastException(waiting(reason));
    }
    return reason == null ? commit : CommitFormat.asLookUp(commit);
  }

  /** The log's answer to what was sent, in terms of what the client asked for. */
  Outcome explain(byte[] sent, Outcome outcome) {
    if (reason != null && Definitions.isOutdated(outcome)) {
      return waiting(reason);
    }
    if (!isLevelKnown && OutcomeCodec.isLevelTooLow(outcome) && CommitFormat.hasQueries(sent)) {
      return waiting("a query through a node that has no data yet");
    }
    // The log remembers a guard that failed, so the refusal has to be final.
    return outcome instanceof Failure failure
            && failure.code() == ErrorCode.GUARD_FAILED
            && loadGuard != Failure.NONE
            && failure.index() == loadGuard
        ? new Failure(ErrorCode.EXPIRED, HalfLoaded.REFUSAL.message())
        : outcome;
  }

  private Failure waiting(String what) {
    askForLevel.run();
    return new Failure(
            ErrorCode.OVERLOADED,
            what + " must wait for a higher feature level; finish the upgrade")
        .retryAfter(WAIT_MILLIS);
  }
}
