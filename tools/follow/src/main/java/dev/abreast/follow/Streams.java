package dev.abreast.follow;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.ErrorCode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Reads the slot from the graph's place. It starts again from there before and after an {@link
 * Audit}, and when the graph finds a commit of several transactions too large.
 */
final class Streams {
  private static final int RELEASE_POLLS = 200;
  private static final long RELEASE_POLL_MILLIS = 10;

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
    boolean isOfEarlierRelease =
        bookmark.rows().size() != schema.tables.size() || (place.hasNoProof() && auditedLsn == 0);
    if (isOfEarlierRelease) {
      notes.accept(
          "Comparing the graph with the database, since an earlier release has written this copy.");
      watch.doubtAllRows();
    }
    try (Connection replication = sessions.openForReplication();
        SlotStream stream = new SlotStream(replication, slot.name, place.resumeLsn())) {
      requireSameHistory(place);
      Decoder decoder = new Decoder(schema, watch, place, notes);
      if (watch.hasDoubts() && place.lsn() >= auditedLsn) {
        List<Change> news = new ArrayList<>(watch.newsAfterAudit());
        try (Connection reading = sessions.open()) {
          Audit audit = new Audit(reading, slot, watch, decoder, graph, schema.tables);
          auditedLsn = audit.run(stream);
          if (!audit.overfullLabels().isEmpty() && !bookmark.hasUsersVertices()) {
            throw CannotFollow.strangeVertices(audit.overfullLabels(), slot.name);
          }
          if (isOfEarlierRelease) {
            news.add(Bookmark.count(slot.name, place, audit.rowsAtPlace()));
          }
          if (audit.doubtsEarlierStates()) {
            news.add(Bookmark.keepWhole(slot.name, decoder.place().lsn()));
          }
        } catch (CannotFollow stop) {
          ownBookmark(); // The graph says nothing if another follower has gone on meanwhile.
          throw stop;
        }
        news.forEach(sender);
        sender.finish(Bookmark.moveTo(slot.name, place), place);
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
