package dev.abreast.graph.constraint;

import dev.abreast.graph.Turn;
import dev.abreast.graph.memory.Hashes;
import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What each commit of a replay adds to the digest, from the first of its refused {@link
 * EdgeDuplicates} that is in doubt. None is in doubt before a point at which the log shows that its
 * leader had the same {@linkplain Turn#extendTrail trail} as the replay.
 */
public final class DigestTrail {
  private static final int BYTES_PER_LINK = 64;
  static final long MOST_LINKS = Scale.ofHeap(3, 1 << 20) / BYTES_PER_LINK;

  /** All that a revision's digest takes from its commit. */
  public record Link(long timeMillis, long bodyHash, long effect) {
    public long after(long digest) {
      return Hashes.combine(Hashes.combine(digest + timeMillis, bodyHash), effect);
    }

    long before(long digest) {
      return Hashes.uncombine(Hashes.uncombine(digest, effect), bodyHash) - timeMillis;
    }
  }

  /** Where the commits so far have led. */
  public record State(long revision, long digest, long trail) {}

  /**
   * How one commit fared in a replay.
   *
   * @param assumedTrail the trail that its leader took for granted
   * @param link null unless it was accepted, or refused for a duplicate
   */
  public record Step(
      long turn,
      State before,
      OptionalLong assumedTrail,
      @Nullable Link link,
      boolean isRefusedDuplicate,
      boolean isVoid) {}

  // These two have a place for each commit.
  final LongArrayList turns = new LongArrayList();
  final List<@Nullable Link> links = new ArrayList<>();

  /** The places of the refused duplicates. */
  final IntArrayList duplicates = new IntArrayList();

  State start = new State(0, 0, 0);

  /** The void commit after which the log never came back into turn, if there is one. */
  @Nullable Step deadEnd;

  /** Takes the replay's next commit. */
  public void add(Step step) {
    if (deadEnd != null || step.assumedTrail.equals(OptionalLong.of(step.before.trail))) {
      clear();
    }
    if (step.isVoid) {
      deadEnd = step;
    } else if ((step.isRefusedDuplicate || !links.isEmpty()) && links.size() < MOST_LINKS) {
      start = links.isEmpty() ? step.before : start;
      if (step.isRefusedDuplicate) {
        duplicates.add(links.size());
      }
      turns.add(step.turn);
      links.add(step.link);
    }
  }

  /** Forgets the commits so far. */
  public void clear() {
    turns.clear();
    links.clear();
    duplicates.clear();
    deadEnd = null;
  }

  /** Whether it has a duplicate, and has had room for all commits since. */
  boolean isUseful() {
    return !links.isEmpty() && links.size() < MOST_LINKS;
  }
}
