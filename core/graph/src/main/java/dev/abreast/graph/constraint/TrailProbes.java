package dev.abreast.graph.constraint;

import dev.abreast.graph.constraint.DigestTrail.Link;
import dev.abreast.graph.memory.Hashes;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Learns, in a few replays, which commits of a {@link DigestTrail} do something else once a certain
 * duplicate is accepted. An update creates its vertex, say, unless the duplicate has.
 *
 * <p>This is group testing. Each duplicate has a code, and probe {@code i} accepts those whose code
 * has bit {@code i}. The probes in which a commit differs then spell the code of its cause, or the
 * union of the codes of several. A code begins with the duplicate's number, so one round of probes
 * finds a single cause. Its other bits are random, so further rounds tell several apart.
 */
public final class TrailProbes {
  private static final long MOST_VARIANTS = DigestTrail.MOST_LINKS / 8;

  /** More causes than this are not told apart by 64 bits. */
  private static final int MOST_CAUSES = 32;

  /** What the commit at a place adds to the digest instead, which is nothing if it is refused. */
  record Variant(int place, @Nullable Link link) {}

  /** A variant, with a bit for each probe in which its commit differed. */
  private record Seen(Variant variant, long probes) {}

  private final DigestTrail trail;
  private final long[] codes;
  private final Long2LongMap codeByTurn = new Long2LongOpenHashMap();
  private final SortedMap<Integer, Seen> byPlace = new TreeMap<>();
  private final int numberBits;
  private int made;

  public TrailProbes(DigestTrail trail) {
    this.trail = trail;
    codes = new long[trail.duplicates.size()];
    numberBits = Integer.SIZE - Integer.numberOfLeadingZeros(codes.length);
    for (int number = 0; number < codes.length; number++) {
      long random = Hashes.combine(number, 0);
      long sparse = random & (Hashes.combine(random, 1) | Hashes.combine(random, 2));
      codes[number] = (sparse << numberBits) | (number + 1);
      codeByTurn.put(trail.turns.getLong(trail.duplicates.getInt(number)), codes[number]);
    }
  }

  /** One replay, which must start where that of the trail did. */
  public final class Probe {
    private final long bit = 1L << made++;
    private int place;

    public boolean overlooks(long turn) {
      return (codeByTurn.get(turn) & bit) != 0;
    }

    /** Takes the replay's next commit. */
    public void compare(DigestTrail.Step step) {
      if (place == trail.turns.size() || step.turn() != trail.turns.getLong(place)) {
        return;
      }
      if (!Objects.equals(step.link(), trail.links.get(place)) && byPlace.size() < MOST_VARIANTS) {
        Seen seen = new Seen(new Variant(place, step.link()), bit);
        byPlace.merge(place, seen, (first, _) -> new Seen(first.variant, first.probes | bit));
      }
      place++;
    }
  }

  /** Whether no further probe would tell more. */
  public boolean areDone() {
    return !trail.isUseful() || made >= most() || (made > 0 && byPlace.isEmpty());
  }

  private int most() {
    return Math.min(Long.SIZE, 8 * numberBits);
  }

  /** The probes to make before the next search. */
  public List<Probe> nextRound() {
    int count = Math.min(made == 0 ? numberBits : 2 * made, most() - made);
    return IntStream.range(0, count).mapToObj(_ -> new Probe()).toList();
  }

  /** For each duplicate, what its acceptance changes, in order of place. Its own link is first. */
  List<List<Variant>> consequences() {
    List<List<Variant>> all = new ArrayList<>();
    for (int place : trail.duplicates) {
      all.add(new ArrayList<>(List.of(new Variant(place, trail.links.get(place)))));
    }
    for (Seen seen : byPlace.values()) {
      for (int number : causesOf(seen)) {
        all.get(number).add(seen.variant);
      }
    }
    return all;
  }

  private int[] causesOf(Seen seen) {
    int found =
        Arrays.binarySearch(trail.duplicates.elements(), 0, codes.length, seen.variant.place);
    // Another duplicate is accepted only by choice, so it is no consequence of any.
    int earlier = found < 0 ? -1 - found : 0;
    int spelled = (int) (seen.probes & ((1L << numberBits) - 1)) - 1;
    if (0 <= spelled && spelled < earlier && probesOf(spelled) == seen.probes) {
      return new int[] {spelled};
    }
    int[] causes =
        IntStream.range(0, earlier)
            .filter(number -> (probesOf(number) & ~seen.probes) == 0)
            .limit(MOST_CAUSES + 1)
            .toArray();
    return causes.length > MOST_CAUSES ? new int[0] : causes;
  }

  private long probesOf(int number) {
    return codes[number] & (-1L >>> (Long.SIZE - made));
  }
}
