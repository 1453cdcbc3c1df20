package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Guard;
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
 */
final class Claim {
  private final Client client;
  private final Bookmark bookmark;
  private final String run;

  private Claim(Client client, Bookmark bookmark, String run) {
    this.client = client;
    this.bookmark = bookmark;
    this.run = run;
  }

  /**
   * @param existing the graph's bookmarks, on which the caller has decided to load
   * @param goesOn whether to keep the count of an earlier run on the same input
   * @param replaced those of other inputs that are to go, so that their runs apply nothing more
   */
  static Claim take(
      Client client,
      Bookmark wanted,
      List<Bookmark> existing,
      boolean goesOn,
      List<Bookmark> replaced) {
    String run = UUID.randomUUID().toString();
    List<Guard> guards = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    guards.add(
        wanted
            .findIn(existing)
            .map(Bookmark::isUnclaimedSince)
            .orElse(new Guard.Absent(wanted.vertex())));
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
          guards.add(other.hasCount(0));
        }
        changes.add(other.delete());
      } else if (other.isRepeatable() && !other.id().equals(wanted.id())) {
        changes.add(other.set(Map.of("overtaken", true)));
      }
    }
    commit(client, guards, changes);
    // An earlier run's batches may have applied up to the claim.
    Bookmark held =
        wanted
            .findIn(Bookmark.readAll(client))
            .filter(found -> run.equals(found.run()))
            .orElseThrow(Claim::lost);
    return new Claim(client, held, run);
  }

  static AbreastException lost() {
    return new AbreastException(
        ErrorCode.GUARD_FAILED,
        "another import of the same files has taken this one's place, or its _Import vertex was deleted");
  }

  /** How many batches earlier runs have applied. */
  long earlierBatches() {
    return bookmark.batches();
  }

  /** The commit as the batch with this number. Its first guard is that it is the batch's turn. */
  Commit chained(long number, Commit commit) {
    return new Commit(
        Stream.concat(Stream.of(isAt(number - 1)), commit.guards().stream()).toList(),
        with(commit.changes(), bookmark.set(Map.of("batches", number))),
        null,
        commit.deadlineMillis());
  }

  /** Commits {@code last} in place of the batch with this number, and gives up the bookmark. */
  void stopAt(long number, List<Change> last) {
    commit(client, List.of(isAt(number - 1)), with(last, bookmark.delete()));
  }

  /** Returns a revision that holds every batch. */
  long finish(long batches) {
    return commit(client, List.of(isAt(batches)), List.of(bookmark.set(Map.of("finished", true))));
  }

  /** Tells the user, and then deletes the bookmark along with {@code others}. */
  void release(Announcement done, long revision, List<Bookmark> others, Consumer<String> report)
      throws IOException {
    done.make(revision);
    List<Bookmark> deleted = Stream.concat(others.stream(), Stream.of(bookmark)).toList();
    try {
      commit(
          client,
          List.of(bookmark.isUnclaimedSince()),
          deleted.stream().map(Bookmark::delete).toList());
    } catch (AbreastException e) {
      report.accept(
          "All is loaded, but the _Import vertex may be left (%s). Delete it with:%n  %s"
              .formatted(e.code().wireName(), Bookmark.commandToDelete(deleted)));
    }
  }

  private Guard isAt(long batches) {
    return new Guard.Exists(bookmark.vertex(), Map.of("run", run, "batches", batches));
  }

  private static List<Change> with(List<Change> changes, Change last) {
    return Stream.concat(changes.stream(), Stream.of(last)).toList();
  }

  private static long commit(Client client, List<Guard> guards, List<Change> changes) {
    try {
      return client.commit(new Commit(guards, changes)).join().revision();
    } catch (CompletionException e) {
      var failure = AbreastException.find(e).orElseThrow(() -> e);
      throw failure.code() == ErrorCode.GUARD_FAILED ? lost() : Loader.interruption(failure);
    }
  }
}
