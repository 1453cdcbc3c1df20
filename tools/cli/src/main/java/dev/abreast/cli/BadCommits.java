package dev.abreast.cli;

import dev.abreast.client.ChangeFeed;
import dev.abreast.client.Client;
import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Author;
import dev.abreast.model.Change;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.protocol.Response;
import dev.abreast.replication.archive.Archive;
import dev.abreast.replication.archive.Moment;
import dev.abreast.transfer.BadWrites;
import dev.abreast.transfer.UndoneJobs;
import dev.abreast.transfer.UpdateRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Finds the commits that an undo takes back, and what has come after them. */
final class BadCommits {
  final BadWrites writes = new BadWrites();
  final UndoneJobs jobs = new UndoneJobs();

  private final Moment after;
  private final Moment until;
  private final @Nullable String by;
  private final @Nullable UpdateRun update;
  private long ofFollowers;

  BadCommits(Moment after, Moment until, @Nullable String by, @Nullable String update) {
    this.after = after;
    this.until = until;
    this.by = by;
    this.update =
        update == null ? null : new UpdateRun(update, !until.equals(ArchiveReplay.NO_END));
  }

  /** Reads an archive to its end, and returns the graph there. */
  Graph read(Archive archive) throws IOException {
    archive.requireStartBy(until);
    List<String> missing = new ArrayList<>();
    Graph copy =
        new ArchiveReplay(archive, after, ArchiveReplay.NO_END).toEnd(this::add, missing::add);
    if (!until.equals(ArchiveReplay.NO_END) && !until.isSettledBy(copy.head())) {
      missing.add(Archive.describeEnd(copy.head(), until));
    }
    String range =
        "after %s, up to %s"
            .formatted(after, until.includes(copy.head()) ? Moment.describe(copy.head()) : until);
    if (ofFollowers > 0) {
      System.err.printf(
          "Commits of a PostgreSQL follower, which stay, since only PostgreSQL can take them back: %,d%n",
          ofFollowers);
    }
    if (missing.isEmpty() && writes.commits() > 0) {
      System.err.printf("Commits to undo %s: %,d%n", range, writes.commits());
      return copy;
    }
    copy.close();
    if (!missing.isEmpty()) {
      throw new IOException(
          String.join("; ", missing)
              + ". An undo must know the bad commits and all later ones. Nothing was changed");
    }
    throw new AbreastException(
        ErrorCode.BAD_REQUEST, "no such commit changed a vertex or an edge " + range);
  }

  private void add(Graph graph, long revision, long timeMillis, List<JobStep> steps) {
    boolean isBad = until.includes(revision, timeMillis) && isChosen(graph, revision, steps);
    if (isBad && steps.stream().anyMatch(step -> step.name().startsWith(Job.FOLLOWER_PREFIX))) {
      ofFollowers++;
      isBad = false;
    }
    if (!isBad) {
      writes.addOther(graph, revision, steps);
    }
    jobs.add(graph, revision, steps, isBad && writes.addBad(graph, revision));
  }

  private boolean isChosen(Graph graph, long revision, List<JobStep> steps) {
    Author author = graph.authorOf(revision);
    return (update == null || update.takes(graph, revision, steps))
        && (by == null || by.equals(author.subject()) || by.equals(author.user()));
  }

  /**
   * Adds the deletions that the archive doesn't have yet. Guards notice every other later change,
   * but can't tell a vertex from a new one with the same id and values.
   */
  void readFeed(Client client, long archivedRevision) throws IOException {
    long newest = client.query(Map.of()).join().revision();
    if (newest <= archivedRevision) {
      return;
    }
    var reached = new CompletableFuture<@Nullable Void>();
    try (ChangeFeed feed =
        client.changes(archivedRevision, revision -> addFromFeed(revision, newest, reached))) {
      var _ = CompletableFuture.anyOf(reached, feed.ended()).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof AbreastException refusal
          && refusal.code() == ErrorCode.COMPACTED) {
        throw new IOException(
            "the archive is too far behind the cluster. Run 'abreast archive', and try again. Nothing was changed");
      }
      throw e;
    }
  }

  private void addFromFeed(
      Response.Revision revision, long newest, CompletableFuture<@Nullable Void> reached) {
    if (revision.revision() > newest) {
      return;
    }
    for (Change change : revision.changes()) {
      if (change instanceof Change.Delete(var vertex)) {
        writes.addDeletion(revision.revision(), vertex);
      }
    }
    if (revision.revision() == newest) {
      reached.complete(null);
    }
  }
}
