package dev.abreast.follow;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Reads the slot from the graph's place. It starts again from there before and after an {@link
 * Audit}, and when the graph finds a commit of several transactions too large.
 */
final class Streams {
  private static final int RELEASE_POLLS = 200;
  private static final long RELEASE_POLL_MILLIS = 10;
  private static final long FIRST_MESSAGE_MILLIS = 60_000;

  private final Sessions sessions;
  private final Slot slot;
  private final Sender sender;
  private final Pace pace = new Pace();
  private final GraphReader graph;
  private final Consumer<String> notes;

  private long auditedLsn;
  private boolean isReady;

  Streams(Sessions sessions, Slot slot, Sender sender, GraphReader graph, Consumer<String> notes) {
    this.sessions = sessions;
    this.slot = slot;
    this.sender = sender;
    this.graph = graph;
    Set<String> said = new HashSet<>();
    this.notes =
        note -> {
          if (said.add(note)) {
            notes.accept(note);
          }
        };
  }

  /** Ends only by throwing. */
  void follow(Bookmark first, Runnable onReady) throws SQLException, InterruptedException {
    for (Bookmark bookmark = first; ; bookmark = ownBookmark()) {
      try {
        read(bookmark, onReady);
        sender.awaitAll();
      } catch (RuntimeException e) {
        if (!Sender.isTooLarge(e) || !pace.slowDownAfter(sender.acknowledged().lsn())) {
          throw e;
        }
        sender.discard();
      }
      for (int i = 0; i < RELEASE_POLLS && slot.isActive(); i++) {
        Thread.sleep(RELEASE_POLL_MILLIS);
      }
    }
  }

  /**
   * Whether the database is known not to go on from the graph's place. It may then be a clone,
   * whose changes of schema say nothing of the real one.
   */
  boolean isOfAnotherHistory() throws SQLException, InterruptedException {
    if (slot.confirmedLsn() == null) {
      return true;
    }
    Place place = sender.acknowledged();
    try {
      return !isReady && place.last() != null && beginsOtherwise(place);
    } catch (SQLException _) {
      return false; // A change of the publication can keep the stream from starting.
    }
  }

  private boolean beginsOtherwise(Place place) throws SQLException, InterruptedException {
    if (slot.endOfLog() < place.lsn()) {
      return true;
    }
    try (Connection replication = sessions.openForReplication();
        SlotStream stream = new SlotStream(replication, slot.name, place.resumeLsn())) {
      slot.sendHeartbeat();
      ByteBuffer first = stream.next(FIRST_MESSAGE_MILLIS);
      return first != null
          && first.get() == 'B'
          && !Place.Transaction.read(first).equals(place.last())
          && Objects.requireNonNullElse(slot.confirmedLsn(), 0L) <= place.resumeLsn();
    }
  }

  private Bookmark ownBookmark() {
    Bookmark bookmark = graph.bookmark(slot.name);
    if (bookmark == null || bookmark.place().lsn() != sender.acknowledged().lsn()) {
      throw new AbreastException(ErrorCode.GUARD_FAILED, "the bookmark has moved");
    }
    return bookmark;
  }

  private void read(Bookmark bookmark, Runnable onReady) throws SQLException, InterruptedException {
    CatalogWatch watch = new CatalogWatch(sessions, slot.name, bookmark);
    MappingResolver schema =
        new MappingResolver(bookmark.mapping(), Catalog.read(sessions.main), notes);
    if (slot.confirmedLsn() == null) {
      throw CannotFollow.withoutNewCopy("the replication slot " + slot.name + " is gone");
    }
    Place place = bookmark.place();
    boolean lacksCounts = bookmark.rows().size() != schema.tables.size();
    if (lacksCounts || (place.hasNoProof() && auditedLsn == 0)) {
      notes.accept(
          "Comparing the graph with the database, since an earlier release has written this copy.");
      watch.doubtAllRows();
    }
    try (Connection replication = sessions.openForReplication();
        SlotStream stream = new SlotStream(replication, slot.name, place.resumeLsn())) {
      requireSameHistory(place);
      Decoder decoder = new Decoder(schema, watch, place, notes);
      List<Table> unmarked =
          schema.tables.values().stream()
              .filter(table -> bookmark.mayLackNullMarks() && !table.nullMarks().isEmpty())
              .toList();
      if ((watch.hasDoubts() && place.lsn() >= auditedLsn) || !unmarked.isEmpty()) {
        Map<String, @Nullable Object> news = new HashMap<>(watch.newsAfterAudit());
        List.of(Bookmark.UNMARKED, Bookmark.ADDED_MARKS, Bookmark.MAY_UNLINK)
            .forEach(entry -> news.put(entry, null));
        try (Connection reading = sessions.open()) {
          Audit audit = new Audit(reading, slot, watch, decoder, graph, schema.tables, unmarked);
          auditedLsn = audit.run(stream);
          if (!audit.overfullLabels().isEmpty() && !bookmark.hasUsersVertices()) {
            throw CannotFollow.strangeVertices(audit.overfullLabels(), slot.name);
          }
          if (lacksCounts) {
            requireUsersWord(
                bookmark, audit.uncountedTables(), List.copyOf(schema.tables.values()));
            news.putAll(Bookmark.count(place, audit.rowsAtPlace()));
          }
          if (audit.doubtsEarlierStates()) {
            news.putAll(Bookmark.keepWhole(decoder.place().lsn()));
          }
          audit.markNulls(
              bookmark,
              marks -> {
                marks.forEach(sender);
                sender.finish(place, Map.of(Bookmark.ADDED_MARKS, true));
              });
        } catch (CannotFollow stop) {
          ownBookmark(); // The graph says nothing if another follower has gone on meanwhile.
          throw stop;
        }
        sender.finish(place, news);
        return;
      }
      var forwarder =
          new SlotForwarder(
              new Lookups(sessions),
              slot,
              stream,
              decoder,
              watch,
              sender,
              pace,
              graph,
              schema.tables.values());
      forwarder.verify();
      if (!isReady) {
        isReady = true;
        String position = LogSequenceNumber.valueOf(place.lsn()).asString();
        notes.accept("Following from " + position + ". The graph is ready.");
        onReady.run();
      }
      forwarder.run(bookmark, auditedLsn);
      // A batch that had to reach further than the audit needs a new one.
      auditedLsn = Math.min(auditedLsn, place.lsn());
    }
  }

  private void requireUsersWord(Bookmark bookmark, List<Table> uncounted, List<Table> all) {
    List<Long> places = uncounted.stream().map(table -> (long) all.indexOf(table)).toList();
    if (!bookmark.mayTruncate().containsAll(places)) {
      throw CannotFollow.truncatesUncounted(
          uncounted, slot.name, Bookmark.numbersProperty(bookmark.place(), places));
    }
  }

  /** The slot must be ours by now. PostgreSQL would skip what it no longer has without a word. */
  private void requireSameHistory(Place place) throws SQLException {
    long confirmed = Objects.requireNonNullElse(slot.confirmedLsn(), place.resumeLsn());
    if (confirmed > place.resumeLsn()) {
      throw CannotFollow.withoutNewCopy(
          "the slot is past the graph, which has been restored or shares the name " + slot.name);
    }
    if (slot.endOfLog() < place.lsn() || (place.isCopy() && confirmed < place.lsn())) {
      throw CannotFollow.otherHistory(place);
    }
  }
}
