package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Guard;
import dev.abreast.model.RetryKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run's hold on a {@link Bookmark}.
 *
 * <p>The run writes a random token into the bookmark, in a commit that loads nothing, and guards
 * every later commit on it. So what an earlier run still has in flight can never apply. At the end
 * it marks the bookmark finished, tells its user, and only then deletes it. So a run whose end
 * nobody saw is never taken for one that never began.
 *
 * <p>A line may delete any vertex, so each batch ends by writing the bookmark and the {@link
 * Closure} anew.
 */
final class Claim {
  /** The writer of the commits that no token guards. A later one makes the earlier ones expire. */
  private static final String UNGUARDED_WRITER = Bookmark.LABEL;

  /** The first batch, and the record of its refusal. */
  private static final int MOST_UNGUARDED = 2;

  private final Client client;
  private final Bookmark bookmark;
  private final String run;
  private final List<Bookmark> refusal;
  private final @Nullable Fence fence;
  private final Closure closure;

  /** The seq of the next commit that no token guards, or 0 unless it has stepped aside. */
  private long unguardedSeq;

  private Claim(
      Client client,
      Bookmark bookmark,
      String run,
      List<Bookmark> refusal,
      @Nullable Fence fence,
      Closure closure) {
    this.fence = fence;
    this.closure = closure;
    this.refusal = refusal;
    this.client = client;
    this.bookmark = bookmark;
    this.run = run;
  }

  /**
   * @param existing the graph's bookmarks, on which the caller has decided to load
   * @param goesOn whether to keep the count of an earlier run on the same input
   * @param replaced those of other inputs that are to go, so that their runs apply nothing more
   * @param refusal the one that this run goes on from, if any, which lasts as long as its own
   * @param fence null if the input is safe to repeat
   */
  static Claim take(
      Client client,
      Bookmark wanted,
      List<Bookmark> existing,
      boolean goesOn,
      List<Bookmark> replaced,
      List<Bookmark> refusal,
      @Nullable Fence fence,
      Closure closure) {
    String run = UUID.randomUUID().toString();
    List<Guard> guards = new ArrayList<>();
    List<Change> changes = new ArrayList<>(closure.close());
    guards.add(
        wanted
            .findIn(existing)
            .map(Bookmark::isUnclaimedSince)
            .orElse(new Guard.Absent(wanted.vertex())));
    refusal.forEach(from -> guards.add(new Guard.Exists(from.vertex(), Map.of())));
    if (!goesOn) {
      changes.add(wanted.put());
    }
    Map<String, @Nullable Object> own =
        new HashMap<>(Map.of("run", run, "paths", wanted.paths(), "reach", wanted.reach()));
    own.put("overtaken", null);
    changes.add(wanted.set(own));
    for (Bookmark other : existing) {
      if (replaced.contains(other)) {
        guards.add(other.isUnclaimedSince());
        if (other.isUnused()) {
          guards.add(other.isStillUnused());
        }
        changes.add(other.delete());
      } else if (other.isRepeatable() && !other.id().equals(wanted.id())) {
        changes.add(other.set(Map.of("overtaken", true)));
      }
    }
    if (fence == null || goesOn) {
      commit(client, new Commit(guards, changes));
    } else {
      fence.look().requireNoLongPause();
      fence.pass(key -> commit(client, new Commit(guards, changes, key, Commit.NO_DEADLINE)));
    }
    // An earlier run's batches may have applied up to the claim.
    Bookmark held =
        wanted
            .findIn(Bookmark.readAll(client))
            .filter(found -> run.equals(found.run()))
            .orElseThrow(Claim::lost);
    return new Claim(client, held, run, refusal, fence, closure);
  }

  static AbreastException lost() {
    return new AbreastException(
        ErrorCode.GUARD_FAILED,
        "another import of the same files has taken this one's place, or its _Import vertex was deleted");
  }

  /** Throws if this run has stood still for so long that its next batch could apply twice. */
  void requireNoLongPause() {
    if (fence != null) {
      fence.look().requireNoLongPause();
    }
  }

  /** How many batches earlier runs have applied. */
  long earlierBatches() {
    return bookmark.batches();
  }

  /** Of the next batch, they have also applied the lines before this one. */
  long earlierPart() {
    return bookmark.part();
  }

  /** Holds until another run claims the bookmark, or it is deleted. */
  Guard isHeld() {
    return bookmark.isUnclaimedSince();
  }

  /** The commit as the batch with this number. Its first guard is that it is the batch's turn. */
  Commit chained(long number, Commit commit) {
    return after(
        number - 1,
        commit.guards(),
        Stream.concat(commit.changes().stream(), writeAll(number).stream()).toList(),
        commit.deadlineMillis());
  }

  /**
   * Takes the bookmark out until the first batch has applied, so that a guard of that batch, such
   * as one for an empty graph, doesn't see it. The order of one writer's commits then stands in for
   * the token: their seqs rise from run to run, since they come from a revision.
   */
  void stepAside() {
    unguardedSeq = withdraw().revision() * MOST_UNGUARDED;
  }

  /** Takes out all that the claim has written, provided that no batch has applied. */
  Committed withdraw() {
    return commit(client, new Commit(List.of(isAt(0)), with(closure.undo(), bookmark.delete())));
  }

  /** The commit of what is left of the batch with this number before the line {@code part}. */
  Commit chainedPart(long number, List<Change> changes, long part) {
    List<Change> counted = with(writeAll(number - 1), bookmark.set(Map.of("part", part)));
    List<Change> all = Stream.concat(changes.stream(), counted.stream()).toList();
    return after(number - 1, List.of(), all, Commit.NO_DEADLINE);
  }

  /**
   * Puts the bookmark back if the line with this number and receipt has deleted it. Throws if it is
   * lost in another way.
   */
  void putBack(long number, Receipt receipt) {
    List<Guard> guards =
        List.of(new Guard.Absent(bookmark.vertex()), new Guard.Exists(receipt.vertex(), Map.of()));
    commit(client, new Commit(guards, writeAll(number - 1)));
  }

  /** Commits {@code last} in place of the batch with this number, and gives up the bookmark. */
  void stopAt(long number, List<Change> last) {
    end(after(number - 1, List.of(), with(last, bookmark.delete()), Commit.NO_DEADLINE));
  }

  /** Opens the graph, and returns a revision that holds every batch. */
  long finish(long batches) {
    Change mark = bookmark.set(Map.of("finished", true));
    return end(new Commit(List.of(isAt(batches)), with(closure.open(), mark))).revision();
  }

  /** A commit that has a key already is made in place of the first batch, so nothing is loaded. */
  private Committed end(Commit last) {
    return fence == null || last.retryKey() != null
        ? commit(client, last)
        : fence.close(key -> commit(last, key));
  }

  /**
   * Tells the user, and then deletes the bookmark along with the refusal.
   *
   * @return whether another load has kept this one from opening the graph
   */
  boolean release(Announcement done, long revision, Consumer<String> report) throws IOException {
    boolean staysClosed = !closure.equals(Closure.NONE) && Closure.reportOthers(client, report);
    done.make(revision);
    List<Bookmark> deleted = Stream.concat(refusal.stream(), Stream.of(bookmark)).toList();
    Commit removal =
        new Commit(
            List.of(bookmark.isUnclaimedSince()), deleted.stream().map(Bookmark::delete).toList());
    try {
      var _ =
          fence == null ? commit(client, removal) : fence.closeInTime(key -> commit(removal, key));
    } catch (AbreastException e) {
      report.accept(
          "All is loaded, but the _Import vertex may be left (%s). Delete it with:%n  %s"
              .formatted(
                  e.code().wireName(),
                  Bookmark.commandToDelete(deleted.stream().map(Bookmark::id))));
    }
    return staysClosed;
  }

  /** A commit that applies only in this run, and only at this count. */
  private Commit after(long count, List<Guard> guards, List<Change> changes, long deadlineMillis) {
    boolean isAside = count == 0 && unguardedSeq > 0;
    Guard turn = isAside ? new Guard.Absent(bookmark.vertex()) : isAt(count);
    return new Commit(
        Stream.concat(Stream.of(turn), guards.stream()).toList(),
        changes,
        isAside ? new RetryKey(UNGUARDED_WRITER, unguardedSeq++, 0) : null,
        deadlineMillis);
  }

  private List<Change> writeAll(long count) {
    Stream<Change> others =
        Stream.concat(refusal.stream().map(Bookmark::put), closure.close().stream());
    return with(others.toList(), bookmark.withCount(count));
  }

  private Guard isAt(long batches) {
    return new Guard.Exists(bookmark.vertex(), Map.of("run", run, "batches", batches));
  }

  private static List<Change> with(List<Change> changes, Change last) {
    return Stream.concat(changes.stream(), Stream.of(last)).toList();
  }

  private Committed commit(Commit commit, @Nullable RetryKey key) {
    return commit(client, key == null ? commit : commit.withRetryKey(key));
  }

  private static Committed commit(Client client, Commit commit) {
    try {
      return client.commit(commit).join();
    } catch (CompletionException e) {
      var failure = AbreastException.find(e).orElseThrow(() -> e);
      throw failure.code() == ErrorCode.GUARD_FAILED ? lost() : Loader.interruption(failure);
    }
  }
}
