package dev.abreast.graph.constraint;

import dev.abreast.graph.Turn;
import dev.abreast.graph.constraint.DigestTrail.Link;
import dev.abreast.graph.constraint.DigestTrail.State;
import dev.abreast.graph.constraint.TrailProbes.Variant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Works out, with no graph, where a {@link DigestTrail} would lead if some of its duplicates were
 * accepted, and so looks for those that the log's first run accepted, from the fewest up. It may
 * miss them, since it knows only what {@link TrailProbes} have shown of their consequences.
 */
public final class TrailSearch {
  private static final int TRIES_BETWEEN_LOOKS_AT_TIME = 256;

  /**
   * What is known of the first run: where it ended, and the positions after which its leaders began
   * a new sequence.
   */
  public record Goal(long revision, long digest, Set<Long> restarts) {}

  private final DigestTrail trail;
  private final Goal goal;
  private final BooleanSupplier hasTime;
  private final List<List<Variant>> consequences;

  /** For each duplicate, how many more revisions its acceptance makes. */
  private final int[] gains;

  private final int leastGain;
  private final int mostGain;
  private final long missingRevisions;

  /** For each place, the digest from which the rest of the trail leads to the goal as it is. */
  private final long[] neededDigests;

  /** The links of the commits that are accepted, given the duplicates chosen so far. */
  private final List<@Nullable Link> links;

  private final List<Long> found = new ArrayList<>();
  private long tries;
  private boolean isOutOfTime;

  public TrailSearch(DigestTrail trail, TrailProbes probes, Goal goal, BooleanSupplier hasTime) {
    this.trail = trail;
    this.goal = goal;
    this.hasTime = hasTime;
    consequences = probes.consequences();
    links = new ArrayList<>(trail.links);
    for (int place : trail.duplicates) {
      links.set(place, null);
    }
    gains = consequences.stream().mapToInt(this::gainOf).toArray();
    leastGain = Arrays.stream(gains).min().orElse(0);
    mostGain = Arrays.stream(gains).max().orElse(0);
    missingRevisions = goal.revision - follow(trail.start, 0, links.size()).revision();
    neededDigests = new long[links.size() + 1];
    neededDigests[links.size()] = goal.digest;
    for (int place = links.size() - 1; place >= 0; place--) {
      Link link = links.get(place);
      long after = neededDigests[place + 1];
      neededDigests[place] = link == null ? after : link.before(after);
    }
  }

  private int gainOf(List<Variant> variants) {
    return variants.stream()
        .mapToInt(each -> (each.link() == null ? 0 : 1) - (links.get(each.place()) == null ? 0 : 1))
        .sum();
  }

  /**
   * The turns of the duplicates that lead to the goal, or past the trail's dead end. It is empty if
   * none were found.
   */
  public List<Long> run() {
    for (int size = 1; trail.isUseful() && size <= gains.length && !isOutOfTime; size++) {
      if (choose(size, 0, trail.start, 0, missingRevisions)) {
        break;
      }
    }
    return found;
  }

  /**
   * Tries each choice of so many more duplicates, from the one with the number {@code first} on.
   *
   * @param before the state before that one
   * @param end the place from which the choice so far changes nothing
   * @param missing how many revisions that choice lacks
   */
  private boolean choose(int count, int first, State before, int end, long missing) {
    boolean isInReach = (long) count * leastGain <= missing && missing <= (long) count * mostGain;
    if (!isInReach && trail.deadEnd == null) {
      return false;
    }
    State state = before;
    for (int number = first; number + count <= gains.length && !isOutOfTime; number++) {
      if (tryWith(number, count - 1, state, end, missing - gains[number])) {
        found.add(trail.turns.getLong(placeOf(number)));
        return true;
      }
      state = follow(state, placeOf(number), placeOf(number + 1));
      isOutOfTime |= ++tries % TRIES_BETWEEN_LOOKS_AT_TIME == 0 && !hasTime.getAsBoolean();
    }
    return false;
  }

  /** Accepts one duplicate, and tries each choice of so many more after it. */
  private boolean tryWith(int number, int more, State before, int endBefore, long missing) {
    if (more == 0 && missing != 0 && trail.deadEnd == null) {
      return false;
    }
    List<Variant> variants = consequences.get(number);
    @Nullable Link[] replaced = new Link[variants.size()];
    for (int i = 0; i < replaced.length; i++) {
      replaced[i] = links.set(variants.get(i).place(), variants.get(i).link());
    }
    int end = Math.max(endBefore, variants.getLast().place() + 1);
    int place = placeOf(number);
    boolean fits =
        more == 0
            ? leadsOn(follow(before, place, end), end)
            : choose(more, number + 1, follow(before, place, placeOf(number + 1)), end, missing);
    for (int i = 0; i < replaced.length; i++) {
      links.set(variants.get(i).place(), replaced[i]);
    }
    return fits;
  }

  /**
   * At a dead end, either the commit was not void, or its leader went on from where that left it.
   */
  private boolean leadsOn(State state, int place) {
    DigestTrail.Step deadEnd = trail.deadEnd;
    boolean reachesGoal = state.digest() == neededDigests[place];
    if (reachesGoal || deadEnd == null) {
      return reachesGoal;
    }
    long last = follow(state, place, links.size()).trail();
    return deadEnd.assumedTrail().equals(OptionalLong.of(last))
        || goal.restarts.contains(Turn.positionAfterVoid(deadEnd.turn(), last));
  }

  private int placeOf(int number) {
    return number < gains.length ? trail.duplicates.getInt(number) : links.size();
  }

  private State follow(State start, int from, int to) {
    long revision = start.revision();
    long digest = start.digest();
    long turns = start.trail();
    for (int place = from; place < to; place++) {
      Link link = links.get(place);
      if (link != null) {
        revision++;
        digest = link.after(digest);
        turns = Turn.extendTrail(turns, trail.turns.getLong(place));
      }
    }
    return new State(revision, digest, turns);
  }
}
