package dev.abreast.follow;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.model.Member;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.ReplicationSlotInfo;

/** Copies a database if the graph has no copy, and then follows it through failures of either. */
public final class Follower {
  private static final long RETRY_MILLIS = 500;
  private static final long DRAFT_RETRY_MILLIS = 2000;

  /**
   * What the user has chosen.
   *
   * @param name of the slot, the publication and the bookmark
   * @param mapping null for that of the copy, or for a new copy the default one
   * @param recopy whether to replace the copy, and take over the slot
   * @param deletesOwnData whether a new copy may delete what may be the user's own
   * @param inSteps whether a copy may apply in many revisions
   */
  public record Options(
      String name,
      @Nullable Mapping mapping,
      boolean recopy,
      boolean deletesOwnData,
      boolean inSteps) {
    public Options {
      if (deletesOwnData && !recopy) {
        throw new IllegalArgumentException("--delete-own-data goes with --recopy");
      }
      if (!name.matches("[a-z_][a-z0-9_]{0,62}")) {
        throw new IllegalArgumentException(
            "a follower's name has up to 63 small letters, digits and underscores");
      }
    }
  }

  private final Postgres postgres;
  private final Client client;
  private final GraphReader graph;
  private final Options options;
  private final Consumer<String> notes;

  /** These options count for one copy. */
  private boolean mustRecopy;

  private boolean deletesOwnData;

  /** Whether this process has had the job, and so must stop if that is gone. */
  private boolean hasHeldJob;

  private boolean hasReachedBoth;
  private String lastTrouble = "";

  /**
   * @param patient a client of the same cluster, whose timeout allows for counting a whole table
   */
  public Follower(
      Postgres postgres, Client client, Client patient, Options options, Consumer<String> notes) {
    this.postgres = postgres;
    this.client = client;
    this.options = options;
    this.notes = notes;
    graph = new GraphReader(client, patient);
    mustRecopy = options.recopy();
    deletesOwnData = options.deletesOwnData();
  }

  public static Mapping defaultMapping(Postgres postgres, Consumer<String> notes)
      throws SQLException {
    try (Connection connection = postgres.connect();
        Connection spare = postgres.connect()) {
      return DefaultMapping.of(connection, spare, Catalog.read(connection), notes);
    }
  }

  /** Removes a follower's slot and publication, so that PostgreSQL keeps no log for it. */
  public static void drop(Postgres postgres, Options options) throws SQLException {
    try (Connection connection = postgres.connect()) {
      Slot slot = new Slot(options.name(), connection);
      if (!slot.take()) {
        throw new CannotFollow("the follower " + slot.name + " is running: stop it first");
      }
      slot.dropSlot();
      slot.dropPublication();
    }
  }

  /** Ends only by throwing. Once it has reached both sides, it waits out their failures. */
  public void run() throws SQLException, InterruptedException {
    while (true) {
      String trouble;
      try (Sessions sessions = new Sessions(postgres, notes)) {
        trouble = attempt(sessions);
      } catch (SQLException e) {
        if (!hasReachedBoth || !Postgres.isTransient(e)) {
          throw e;
        }
        trouble = "PostgreSQL: " + e.getMessage();
      } catch (RuntimeException e) {
        trouble = "Abreast: " + passing(AbreastException.find(e).orElseThrow(() -> e));
      }
      waitSince(trouble);
    }
  }

  private void waitSince(String trouble) throws InterruptedException {
    if (!trouble.equals(lastTrouble)) {
      notes.accept("Waiting, since " + trouble);
    }
    lastTrouble = trouble;
    Thread.sleep(RETRY_MILLIS);
  }

  /** Describes a failure that starting again from the bookmark mends, and throws for any other. */
  private String passing(Failure failure) {
    return switch (failure.code()) {
      case GUARD_FAILED -> "the bookmark has moved, or a load has begun";
      case EXPIRED, OUTCOME_FORGOTTEN, COMPACTED -> failure.message();
      case MISSING_VERTEX ->
          throw CannotFollow.withoutNewCopy(
              "a foreign key does not hold, or something else deleted from the graph: "
                  + failure.message());
      case TOO_LARGE ->
          throw new CannotFollow(
              "the copy or a transaction does not fit one revision: "
                  + failure.message()
                  + ". Unless one row is the cause, --recopy --in-steps gets past it");
      default -> {
        if (!hasReachedBoth || !failure.code().isTransient()) {
          throw new AbreastException(failure);
        }
        // Other messages differ from one attempt to the next.
        yield failure.message().contains("upgrade") ? failure.message() : failure.code().wireName();
      }
    };
  }

  /** Returns only if it must wait, and then says why. */
  private String attempt(Sessions sessions) throws SQLException, InterruptedException {
    Slot slot = new Slot(options.name(), sessions.main);
    boolean isAlone = slot.take();
    // Even a node that keeps no jobs answers this, so the follower then waits for its upgrade.
    client.query(Map.of()).join();
    hasReachedBoth = true;
    String rival = "another follower named " + options.name() + " is at work";
    if (!isAlone) {
      return rival;
    }
    if (graph.isHalfLoaded(options.name())) {
      return "a restore, the import of an export or another follower's copy in steps has not finished. If it has stopped, run it again";
    }
    slot.tryDropDraft();
    adoptEarlierBookmark();
    Bookmark bookmark = graph.bookmark(slot.name);
    if (bookmark == null && hasHeldJob) {
      throw new CannotFollow(
          "its job has been abandoned, or its vertex %s deleted. Run with --recopy to follow again, or else with --drop"
              .formatted(StatusVertex.idOf(slot.name)));
    }
    if (bookmark == null || !bookmark.hasCopy() || mustRecopy) {
      bookmark = copy(sessions, slot, bookmark);
    } else if (options.mapping() != null && !options.mapping().equals(bookmark.mapping())) {
      throw new CannotFollow(
          "the graph was copied with another mapping. Run again with --recopy to copy the database anew");
    } else if (bookmark.stop() != null) {
      throw new CannotFollow("an earlier run stopped, since " + bookmark.stop());
    }
    hasHeldJob = true;
    deletesOwnData = false;
    requireOwnRows(bookmark.labels());
    Sender sender = new Sender(client, slot.name, bookmark, false, false);
    Streams streams = new Streams(sessions, slot, sender, graph, notes);
    try (Repeater _ = new Repeater(DRAFT_RETRY_MILLIS, slot::tryDropDraft)) {
      Runnable onReady = () -> lastTrouble = "";
      streams.follow(bookmark, onReady);
    } catch (CannotFollow stop) {
      if (stop.mustBeKept && !streams.isOfAnotherHistory()) {
        remember(stop);
        throw stop;
      }
      // What it saw of the slot or the graph means nothing if another follower has gone on since.
      sender.awaitAll();
      Bookmark now = graph.bookmark(slot.name);
      if (now != null && now.place().lsn() == sender.acknowledged().lsn()) {
        throw stop;
      }
    }
    return rival;
  }

  /** Moves into a job the bookmark that a release before 0.10.0 has left in a vertex. */
  private void adoptEarlierBookmark() {
    StatusVertex vertex = graph.statusVertices().get(options.name());
    if (vertex == null || !vertex.isBookmark()) {
      return;
    }
    Bookmark earlier = vertex.bookmark();
    if (!earlier.hasCopy() && !deletesOwnData) {
      // That release reserved no label, so clients may have written among its rows.
      earlier.labels().forEach(this::requireUnused);
    }
    client.commit(vertex.adoption()).join();
  }

  /** Keeps a stop in the bookmark, since its cause may leave no trace for the next start. */
  private void remember(CannotFollow stop) throws InterruptedException {
    Commit note = Commit.of().withJobSteps(List.of(Bookmark.stop(options.name(), stop)));
    while (true) {
      try {
        client.commit(note).join();
        return;
      } catch (RuntimeException e) {
        Failure failure = AbreastException.find(e).orElseThrow(() -> e);
        if (!failure.code().isTransient()) {
          notes.accept("Warning: the graph can't keep this stop, since " + failure.message());
          return;
        }
        waitSince("Abreast: " + failure.code().wireName());
      }
    }
  }

  /** Makes a copy, mends what an earlier one left, and returns the new bookmark. */
  private Bookmark copy(Sessions sessions, Slot slot, @Nullable Bookmark old)
      throws SQLException, InterruptedException {
    Job job = graph.job(slot.name);
    Bookmark last = old != null || !mustRecopy ? old : lastKnown(job);
    boolean isEdited = options.mapping() != null;
    if (last != null && last.isEdited() && !isEdited) {
      // The default one might show what the user had left out.
      throw new CannotFollow("the last copy was made with --mapping, so a new one needs it too");
    }
    Connection reading = sessions.open();
    Catalog catalog = Catalog.read(reading);
    Mapping mapping =
        options.mapping() != null
            ? options.mapping()
            : DefaultMapping.of(reading, slot.connection, catalog, notes);
    MappingResolver schema = new MappingResolver(mapping, catalog, notes);
    if (old != null) {
      List<String> kept = old.labels().stream().filter(mapping.labels()::contains).toList();
      requireOwnRows(kept);
    }
    requireUnshared(mapping.labels(), Bookmark::wantedLabels);
    List<String> owned = old != null ? giveUpShared(old.labels()) : unshared(last);
    Footprint earlier =
        last == null ? Footprint.NONE : Footprint.of(last, job, reading).within(owned);
    Footprint next = Footprint.of(schema.tables.values());
    if (old == null && !mustRecopy) {
      requireUnused(slot);
    }
    List<String> added = mapping.labels().stream().filter(label -> !owned.contains(label)).toList();
    if (!deletesOwnData) {
      added.forEach(this::requireUnused);
      if (last != null) {
        new OwnData(graph, slot.name).requireSafe(last, owned, earlier, next);
      }
    }
    new Slot(slot.name, reading).publish(schema.tables.values());

    // A first copy at one revision leaves nothing behind if it is interrupted.
    List<String> written =
        options.inSteps() || mustRecopy
            ? Stream.concat(owned.stream(), added.stream()).toList()
            : owned;
    Bookmark claim =
        new Bookmark(
            Job.newToken(),
            Place.COPYING,
            mapping,
            isEdited,
            List.of(),
            written,
            List.of(),
            List.of());
    List<String> unused =
        deletesOwnData ? List.of() : written.stream().filter(added::contains).toList();
    boolean closesGraph = options.inSteps() || (job != null && job.closesGraph());
    claim(claim, earlier, closesGraph, old, job, unused);
    Sender sender = new Sender(client, slot.name, claim, options.inSteps(), closesGraph);
    mustRecopy = false; // The claim says so from here on.
    hasHeldJob = true;
    // Another may have claimed one meanwhile.
    requireUnshared(mapping.labels(), Bookmark::wantedLabels);
    slot.dropSlot();
    // Only those from before the slot are sure to be in no state that it sends.
    Departures departures = new Departures(slot.connection, schema.tables.values(), List.of());
    departures.look(CatalogAssumption.read(slot.connection, slot.name, mapping));
    try (reading;
        Connection replication = sessions.openForReplication();
        Repeater _ = sender.keepStage()) {
      ReplicationSlotInfo made =
          replication
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .createReplicationSlot()
              .logical()
              .withSlotName(slot.name)
              .withOutputPlugin("pgoutput")
              .make();
      String snapshot = String.valueOf(made.getSnapshotName());
      FirstCopy copy =
          new FirstCopy(reading, slot.connection, snapshot, schema.tables.values(), notes);
      CatalogWatch.awaitShown(slot.connection, Snapshot.of(reading));
      if (!Catalog.read(reading).tables().values().containsAll(relations(schema))) {
        throw new SQLException("a table changed as the copy began", "40001");
      }
      List<CatalogAssumption> facts = CatalogAssumption.read(reading, slot.name, mapping);
      List<String> departed = departures.takeChange().orElse(List.of());
      Leftovers leftovers = new Leftovers(graph, earlier, next, written);
      long deleted = leftovers.remove(copy, sender, options.inSteps());
      if (options.inSteps()) {
        sender.keep(earlier.plus(next));
      }
      List<Long> counts =
          copy.write("Copying", change -> sender.accept(leftovers.overwriting(change)));
      reading.commit();
      Bookmark bookmark =
          new Bookmark(
              claim.token(),
              Place.ofCopy(made.getConsistentPoint().asLong()),
              mapping,
              isEdited,
              CatalogAssumption.lines(facts),
              mapping.labels(),
              departed,
              counts);
      requireUntorn(sessions, slot, bookmark);
      sender.finishCopy(bookmark);
      sender.awaitAll();
      long rows = counts.stream().mapToLong(Long::longValue).sum();
      notes.accept("Copied %,d rows of %d tables.".formatted(rows, schema.tables.size()));
      if (deleted > 0) {
        notes.accept("Deleted %,d vertices that have no row.".formatted(deleted));
      }
      return bookmark;
    }
  }

  /**
   * What is left of a bookmark that has lost its vertex or its job. Without the job, nothing shows
   * which vertices are the copy's, so the vertex counts only on the user's word.
   */
  private @Nullable Bookmark lastKnown(@Nullable Job job) {
    if (job != null) {
      return Bookmark.of(job);
    }
    StatusVertex vertex = graph.statusVertices().get(options.name());
    return vertex != null && deletesOwnData ? vertex.bookmark() : null;
  }

  /** The labels of such a bookmark that no other follower has taken since. */
  private List<String> unshared(@Nullable Bookmark last) {
    List<String> labels = new ArrayList<>(last == null ? List.of() : last.labels());
    graph
        .bookmarksBesides(options.name())
        .values()
        .forEach(other -> labels.removeAll(other.wantedLabels()));
    return labels;
  }

  /**
   * Starts the job of a new copy, which shuts out whatever an earlier process still has on its way.
   * All that lies under its labels from then on is the copy's, since it reserves them.
   *
   * @param unused those of its labels that must have no vertices so far
   */
  private void claim(
      Bookmark claim,
      Footprint earlier,
      boolean closesGraph,
      @Nullable Bookmark old,
      @Nullable Job job,
      List<String> unused) {
    String name = options.name();
    List<Guard> guards = new ArrayList<>();
    if (job == null || !job.closesGraph()) {
      guards.add(new Guard.Absent(HalfLoaded.MARK));
    }
    unused.forEach(label -> guards.add(new Guard.None(new Member(GraphReader.anyVertex(label)))));
    JobStep isUnchanged =
        old != null
            ? old.isAt(name, old.place())
            : new JobStep.Check(Bookmark.jobOf(name), job == null ? Job.NO_TOKEN : job.token());
    List<JobStep> steps =
        List.of(isUnchanged, claim.put(name, closesGraph), Bookmark.keep(name, earlier));
    client
        .commit(new Commit(guards, List.of(StatusVertex.put(name, claim))).withJobSteps(steps))
        .join();
  }

  /** Even in a snapshot, PostgreSQL takes partitions and enums' names from its present catalog. */
  private static void requireUntorn(Sessions sessions, Slot slot, Bookmark copy)
      throws SQLException {
    try {
      new CatalogWatch(sessions, slot.name, copy).check();
    } catch (CannotFollow stop) {
      throw new SQLException(
          "the schema changed during the copy, which starts again", "40001", stop);
    }
  }

  private static List<Catalog.Relation> relations(MappingResolver schema) {
    return schema.tables.values().stream().map(table -> table.relation).toList();
  }

  private static void requireUnused(Slot slot) throws SQLException {
    if (slot.confirmedLsn() != null) {
      throw new CannotFollow(
          "the slot %s belongs to another graph: choose another --name, or take it over with --recopy"
              .formatted(slot.name));
    }
  }

  /**
   * Returns the labels that are this follower's alone. Release 0.3.0 let another share one, which
   * then keeps it, and needs a new copy to lose this one's rows.
   */
  private List<String> giveUpShared(List<String> labels) {
    List<String> own = new ArrayList<>(labels);
    graph
        .bookmarksBesides(options.name())
        .forEach((name, other) -> {
          if (!Collections.disjoint(labels, other.labels())) {
            own.removeAll(other.labels());
            var stop =
                CannotFollow.withoutNewCopy(
                    "it shared a label with the follower " + options.name());
            StatusVertex vertex = graph.statusVertices().get(name);
            Commit note =
                vertex != null && vertex.isBookmark()
                    ? Commit.of(vertex.stop(stop))
                    : Commit.of().withJobSteps(List.of(Bookmark.stop(name, stop)));
            client.commit(note).join();
          }
        });
    return own;
  }

  /** The rows of a follower that shared a label stay, even if its vertex is deleted. */
  private void requireOwnRows(List<String> labels) throws InterruptedException {
    try {
      requireUnshared(labels, Bookmark::labels);
    } catch (CannotFollow shared) {
      CannotFollow stop = CannotFollow.withoutNewCopy(String.valueOf(shared.getMessage()));
      remember(stop);
      throw stop;
    }
  }

  /** Two followers under one label would overwrite and delete each other's rows. */
  private void requireUnshared(List<String> labels, Function<Bookmark, List<String>> held) {
    graph
        .bookmarksBesides(options.name())
        .forEach((name, other) -> {
          for (String label : held.apply(other)) {
            if (labels.contains(label)) {
              throw new CannotFollow(
                  "the follower %s has the label %s: map the table to another label, or delete the vertex %s if that follower has ended for good"
                      .formatted(name, label, StatusVertex.idOf(name)));
            }
          }
        });
  }

  private void requireUnused(String label) {
    if (graph.hasVertices(label)) {
      throw new CannotFollow(
          "the graph already has vertices labelled %s: map the table to another label, or run with %s, which deletes those that may be your own"
              .formatted(label, OwnData.OPTION));
    }
  }
}
