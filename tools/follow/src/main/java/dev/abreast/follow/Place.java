package dev.abreast.follow;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far the graph has followed PostgreSQL's log. A position alone doesn't say which log, since a
 * failover or a restore writes other transactions at the same positions. So the slot is kept one
 * transaction behind, and each new stream must begin with the one that the graph had last.
 *
 * @param lsn the end of the last transaction that has applied, or where the copy was made
 * @param last that transaction. It is null for a copy, and in a bookmark of release 0.3.0
 * @param isCopy whether nothing has applied since the copy, so that the slot is exactly here
 */
record Place(long lsn, Place.@Nullable Transaction last, boolean isCopy) {
  /** Where the graph is while no copy is whole. */
  static final Place COPYING = ofCopy(-1);

  /** {@code commitLsn} is where its commit begins in the log. */
  record Transaction(long commitLsn, long commitMicros, long id) {
    /** Reads the body of the stream's message that begins one. */
    static Transaction read(ByteBuffer in) {
      return new Transaction(in.getLong(), in.getLong(), Integer.toUnsignedLong(in.getInt()));
    }
  }

  static Place ofCopy(long lsn) {
    return new Place(lsn, null, true);
  }

  /** {@code proof} is the bookmark's property of that name. It counts only for its own position. */
  static Place of(long lsn, @Nullable Object proof) {
    if (!(proof instanceof List<?> list && list.indexOf(lsn) == 0)) {
      return new Place(lsn, null, false);
    }
    return list.size() == 4
            && list.get(1) instanceof Long commitLsn
            && list.get(2) instanceof Long commitMicros
            && list.get(3) instanceof Long id
        ? new Place(lsn, new Transaction(commitLsn, commitMicros, id), false)
        : ofCopy(lsn);
  }

  /** Whether no release but 0.3.0 has moved the bookmark. */
  boolean hasNoProof() {
    return last == null && !isCopy;
  }

  /** Where a stream starts, and how much of its log PostgreSQL may forget. */
  long resumeLsn() {
    return last == null ? lsn : last.commitLsn();
  }

  /** As the state of the bookmark's job keeps it, beside the position. */
  Map<String, @Nullable Object> properties() {
    Map<String, @Nullable Object> properties = new HashMap<>();

    if (last != null) {
      properties.put("proof", List.of(lsn, last.commitLsn(), last.commitMicros(), last.id()));
    } else if (isCopy) {
      properties.put("proof", List.of(lsn));
    }
    return properties;
  }
}
