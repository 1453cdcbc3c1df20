package dev.abreast.graph.constraint;

import dev.abreast.graph.memory.Hashes;
import dev.abreast.graph.memory.Scale;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What each commit of a replay adds to the digest, from the first of its {@link EdgeDuplicates} on.
 * That tells, with no graph, where the log would lead if other duplicates were accepted. It is only
 * a hint, since it takes each commit to do the same either way.
 */
public final class DigestTrail {
  private static final int BYTES_PER_LINK = 48;
  private static final long MOST_LINKS = Scale.ofHeap(4, 1 << 20) / BYTES_PER_LINK;

  /** All that a revision's digest takes from its commit. */
  public record Link(long timeMillis, long bodyHash, long effect) {
    public long after(long digest) {
      return Hashes.combine(Hashes.combine(digest + timeMillis, bodyHash), effect);
    }
  }

  /** A commit with a duplicate, which comes after so many of the others. */
  private record Duplicate(int place, Link link) {}

  private final List<Duplicate> duplicates = new ArrayList<>();

  /** Those of the other commits that were accepted. */
  private final List<Link> links = new ArrayList<>();

  private long firstRevision;
  private long firstDigest;

  /** Whether it needs the link of a commit, after which there have been so many duplicates. */
  boolean needs(long duplicateCount, boolean isAccepted) {
    return (duplicateCount > duplicates.size() || (isAccepted && duplicateCount > 0)) && !isFull();
  }

  /** Adds that link, which follows this revision and digest. */
  void add(long duplicateCount, long revision, long digest, Link link) {
    if (duplicates.isEmpty()) {
      firstRevision = revision;
      firstDigest = digest;
    }
    if (duplicateCount > duplicates.size()) {
      duplicates.add(new Duplicate(links.size(), link));
    } else {
      links.add(link);
    }
  }

  private boolean isFull() {
    return links.size() + 2L * duplicates.size() >= MOST_LINKS;
  }

  /**
   * The numbers of the duplicates that lead to a revision with the right digest, if it finds any.
   */
  public @Nullable List<Long> choose(
      long revision, LongPredicate isRight, BooleanSupplier hasTime) {
    long size = revision - firstRevision - links.size();
    if (size <= 0 || size > duplicates.size() || isFull()) {
      return null;
    }
    int[] chosen = new int[(int) size];
    Arrays.setAll(chosen, i -> i);
    do {
      if (isRight.test(digestWith(chosen))) {
        return Arrays.stream(chosen).asLongStream().boxed().toList();
      }
    } while (advance(chosen) && hasTime.getAsBoolean());
    return null;
  }

  /** Moves to the next choice of as many, if there is one. */
  private boolean advance(int[] chosen) {
    for (int i = chosen.length - 1; i >= 0; i--) {
      if (chosen[i] < duplicates.size() - chosen.length + i) {
        chosen[i]++;
        for (int later = i + 1; later < chosen.length; later++) {
          chosen[later] = chosen[later - 1] + 1;
        }
        return true;
      }
    }
    return false;
  }

  private long digestWith(int[] chosen) {
    long digest = firstDigest;
    int from = 0;
    for (int number : chosen) {
      Duplicate duplicate = duplicates.get(number);
      digest = duplicate.link.after(follow(digest, from, duplicate.place));
      from = duplicate.place;
    }
    return follow(digest, from, links.size());
  }

  private long follow(long start, int from, int to) {
    long digest = start;
    for (int i = from; i < to; i++) {
      digest = links.get(i).after(digest);
    }
    return digest;
  }
}
