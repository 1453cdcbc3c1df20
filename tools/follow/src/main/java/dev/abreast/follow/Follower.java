package dev.abreast.follow;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Failure;
import dev.abreast.model.VertexId;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.ReplicationSlotInfo;

/** Copies a database if the graph has no copy, and then follows it through failures of either. */
public final class Follower {
  private static final long RETRY_MILLIS = 500;

  /**
   * What the user has chosen.
   *
   * @param name of the slot, the publication and the bookmark
   * @param mapping null for that of the copy, or for a new copy the default one
   * @param recopy whether to replace the copy, and take over the slot
   * @param inSteps whether a copy may apply in many revisions
   */
  public record Options(String name, @Nullable Mapping mapping, boolean recopy, boolean inSteps) {
    public Options {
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
  private boolean mustRecopy;
  private boolean hasReachedBoth;
  private String lastTrouble = "";

  public Follower(Postgres postgres, Client client, Options options, Consumer<String> notes) {
    this.postgres = postgres;
    this.client = client;
    this.options = options;
    this.notes = notes;
    graph = new GraphReader(client);
    mustRecopy = options.recopy();
  }

  public static Mapping defaultMapping(Postgres postgres, Consumer<String> notes)
      throws SQLException {
    try (Connection connection = postgres.connect()) {
      return DefaultMapping.of(connection, Catalog.read(connection), notes);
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
      try (Connection connection = postgres.connect()) {
        attempt(connection);
        trouble = "another follower named " + options.name() + " is at work";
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
      case GUARD_FAILED -> "the bookmark has moved";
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
        yield failure.code().wireName();
      }
    };
  }

  /** Returns only if another follower is at work. */
  private void attempt(Connection connection) throws SQLException, InterruptedException {
    Slot slot = new Slot(options.name(), connection);
    boolean isAlone = slot.take();
    Bookmark bookmark = graph.bookmark(slot.name);
    hasReachedBoth = true;
    if (!isAlone) {
      return;
    }
    if (bookmark == null || !bookmark.hasCopy() || mustRecopy) {
      bookmark = copy(connection, slot, bookmark);
    } else if (options.mapping() != null && !options.mapping().equals(bookmark.mapping())) {
      throw new CannotFollow(
          "the graph was copied with another mapping. Run again with --recopy to copy the database anew");
    } else if (bookmark.stop() != null) {
      throw new CannotFollow("an earlier run stopped, since " + bookmark.stop());
    }
    try {
      requireUnshared(bookmark.labels(), Bookmark::labels);
    } catch (CannotFollow shared) {
      // The other's rows stay, even if its vertex is deleted.
      CannotFollow stop = CannotFollow.withoutNewCopy(String.valueOf(shared.getMessage()));
      remember(stop);
      throw stop;
    }
    Sender sender = new Sender(client, slot.name, bookmark.place(), false);
    try {
      follow(connection, slot, bookmark, sender);
    } catch (CannotFollow stop) {
      // A database without the slot may be a clone, which says nothing of the real one.
      if (stop.mustBeKept && slot.confirmedLsn() != null) {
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
  }

  /** Ends only by throwing. */
  private void follow(Connection connection, Slot slot, Bookmark bookmark, Sender sender)
      throws SQLException, InterruptedException {
    CatalogWatch watch = new CatalogWatch(connection, slot.name, bookmark);
    MappingResolver schema =
        new MappingResolver(bookmark.mapping(), Catalog.read(connection), notes);
    if (slot.confirmedLsn() == null) {
      throw CannotFollow.withoutNewCopy("the replication slot " + slot.name + " is gone");
    }
    Place place = bookmark.place();
    try (Connection replication = postgres.connectForReplication();
        SlotStream stream = new SlotStream(replication, slot.name, place.resumeLsn())) {
      // The slot is ours now. PostgreSQL would skip what it no longer has without a word.
      long confirmed = Objects.requireNonNullElse(slot.confirmedLsn(), place.resumeLsn());
      if (confirmed > place.resumeLsn()) {
        throw CannotFollow.withoutNewCopy(
            "the slot is past the graph, which has been restored or shares the name " + slot.name);
      }
      if (slot.endOfLog() < place.lsn() || (place.isCopy() && confirmed < place.lsn())) {
        throw CannotFollow.otherHistory(place);
      }
      Decoder decoder = new Decoder(schema, watch, place, notes);
      var forwarder =
          new SlotForwarder(slot, stream, decoder, watch, sender, graph, schema.tables.values());
      forwarder.verify();
      notes.accept(
          "Following from "
              + LogSequenceNumber.valueOf(place.lsn()).asString()
              + ". The graph is ready.");
      lastTrouble = "";
      forwarder.run();
    }
  }

  /** Keeps a stop in the bookmark, since its cause may leave no trace for the next start. */
  private void remember(CannotFollow stop) throws InterruptedException {
    Commit note = Commit.of(Bookmark.stop(options.name(), stop));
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

  /** Replaces what an earlier copy left, if there was one, and returns the new bookmark. */
  private Bookmark copy(Connection connection, Slot slot, @Nullable Bookmark old)
      throws SQLException {
    boolean isEdited = options.mapping() != null;
    if (old != null && old.isEdited() && !isEdited) {
      // The default one might show what the user had left out.
      throw new CannotFollow("the last copy was made with --mapping, so a new one needs it too");
    }
    Catalog catalog = Catalog.read(connection);
    Mapping mapping =
        options.mapping() != null
            ? options.mapping()
            : DefaultMapping.of(connection, catalog, notes);
    MappingResolver schema = new MappingResolver(mapping, catalog, notes);
    requireUnshared(mapping.labels(), Bookmark::wantedLabels);
    List<String> owned = old == null ? List.of() : giveUpShared(old.labels());
    if (!options.recopy()) {
      if (old == null) {
        requireUnused(slot);
      }
      mapping.labels().stream()
          .filter(label -> !owned.contains(label))
          .forEach(this::requireUnused);
    }
    List<String> replaced =
        Stream.concat(owned.stream(), mapping.labels().stream()).distinct().toList();
    slot.publish(schema.tables.values());
    // This claims the slot, and shuts out whatever an earlier process still has on its way.
    Place attempt = Place.ofCopy(ThreadLocalRandom.current().nextLong(Long.MIN_VALUE, 0));
    // A copy at one revision leaves nothing behind if it is interrupted.
    List<String> written = options.inSteps() ? replaced : owned;
    Bookmark claim = new Bookmark(attempt, mapping, isEdited, List.of(), written, null);
    Sender sender =
        new Sender(client, slot.name, old == null ? null : old.place(), options.inSteps());
    sender.finish(claim.write(slot.name), attempt);
    sender.awaitAll();
    mustRecopy = false; // The claim says so from here on.
    // Another may have claimed one meanwhile.
    requireUnshared(mapping.labels(), Bookmark::wantedLabels);
    slot.dropSlot();
    try (Connection replication = postgres.connectForReplication();
        Connection reading = postgres.connect()) {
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
      FirstCopy copy = new FirstCopy(reading, snapshot, schema.tables.values(), notes);
      if (!Catalog.read(reading).tables().values().containsAll(relations(schema))) {
        throw new SQLException("a table changed as the copy began", "40001");
      }
      List<String> facts =
          CatalogAssumption.lines(CatalogAssumption.read(reading, slot.name, mapping));
      Bookmark bookmark =
          new Bookmark(
              Place.ofCopy(made.getConsistentPoint().asLong()),
              mapping,
              isEdited,
              facts,
              mapping.labels(),
              null);
      for (String label : replaced) {
        graph.vertices(label, vertex -> sender.accept(new Change.Delete(vertex)));
      }
      long rows = copy.write(sender);
      sender.finish(bookmark.write(slot.name), bookmark.place());
      sender.awaitAll();
      notes.accept("Copied %,d rows of %d tables.".formatted(rows, schema.tables.size()));
      return bookmark;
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
            client.commit(Commit.of(Bookmark.stop(name.toString(), stop))).join();
          }
        });
    return own;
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
                      .formatted(name, label, new VertexId(Bookmark.LABEL, name)));
            }
          }
        });
  }

  private void requireUnused(String label) {
    if (graph.hasVertices(label)) {
      throw new CannotFollow(
          "the graph already has vertices labelled %s: map the table to another label, or replace them with --recopy"
              .formatted(label));
    }
  }
}
