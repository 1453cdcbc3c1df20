package dev.abreast.follow;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Failure;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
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
      if (!trouble.equals(lastTrouble)) {
        notes.accept("Waiting, since " + trouble);
      }
      lastTrouble = trouble;
      Thread.sleep(RETRY_MILLIS);
    }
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
      throw CannotFollow.withoutNewCopy("the graph was copied with another mapping");
    }
    CatalogWatch watch = new CatalogWatch(connection, slot.name, bookmark);
    MappingResolver schema =
        new MappingResolver(bookmark.mapping(), Catalog.read(connection), notes);
    if (slot.confirmedLsn() == null) {
      throw CannotFollow.withoutNewCopy("the replication slot " + slot.name + " is gone");
    }
    long lsn = bookmark.lsn();
    try (Connection replication = postgres.connectForReplication();
        SlotStream stream = new SlotStream(replication, slot.name, lsn)) {
      // The slot is ours now. PostgreSQL would skip what it no longer has without a word.
      Long confirmed = slot.confirmedLsn();
      if (confirmed != null && confirmed > lsn) {
        throw CannotFollow.withoutNewCopy(
            "the slot is past the graph, which has been restored or shares the name " + slot.name);
      }
      if (slot.endOfLog() < lsn) {
        throw CannotFollow.withoutNewCopy(
            "the graph is past the database, which has been restored");
      }
      notes.accept(
          "Following from " + LogSequenceNumber.valueOf(lsn).asString() + ". The graph is ready.");
      lastTrouble = "";
      Sender sender = new Sender(client, slot.name, lsn, false);
      Decoder decoder = new Decoder(schema, watch, notes);
      new SlotForwarder(slot, stream, decoder, watch, sender, graph).run();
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
    if (old == null && !mustRecopy) {
      requireUnused(slot, mapping);
    }
    slot.publish(schema.tables.values());
    // This claims the slot, and shuts out whatever an earlier process still has on its way.
    long attempt = ThreadLocalRandom.current().nextLong(Long.MIN_VALUE, 0);
    Bookmark claim =
        new Bookmark(attempt, old == null ? mapping : old.mapping(), isEdited, List.of());
    Sender sender =
        new Sender(client, slot.name, old == null ? null : old.lsn(), options.inSteps());
    sender.finish(claim.write(slot.name), attempt);
    sender.awaitAll();
    mustRecopy = false; // The claim says so from here on.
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
          new Bookmark(made.getConsistentPoint().asLong(), mapping, isEdited, facts);
      for (String label : Mapping.labels(claim.mapping(), mapping)) {
        graph.vertices(label, vertex -> sender.accept(new Change.Delete(vertex)));
      }
      long rows = copy.write(sender);
      sender.finish(bookmark.write(slot.name), bookmark.lsn());
      sender.awaitAll();
      notes.accept("Copied %,d rows of %d tables.".formatted(rows, schema.tables.size()));
      return bookmark;
    }
  }

  private static List<Catalog.Relation> relations(MappingResolver schema) {
    return schema.tables.values().stream().map(table -> table.relation).toList();
  }

  private void requireUnused(Slot slot, Mapping mapping) throws SQLException {
    if (slot.confirmedLsn() != null) {
      throw new CannotFollow(
          "the slot %s belongs to another graph: choose another --name, or take it over with --recopy"
              .formatted(slot.name));
    }
    for (String label : Mapping.labels(mapping)) {
      if (graph.hasVertices(label)) {
        throw new CannotFollow(
            "the graph already has vertices labelled %s: map the table to another label, or replace them with --recopy"
                .formatted(label));
      }
    }
  }
}
