package dev.abreast.graph.store;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Edges;
import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads many vertices of one snapshot. It copies and parses each record once, and the caller then
 * names it by a number. Whatever lies outside the record, such as a long list of edges, it asks of
 * the snapshot. For one thread at a time.
 */
public final class RecordReader {
  /** The record of a vertex that is not there. It has no label, property or edge. */
  public static final int ABSENT = -1;

  // What is kept for each record. All but the first two are places in the copies.
  private static final int VERTEX = 0;
  private static final int LABEL = 1;
  private static final int ID = 2;
  private static final int PROPERTIES = 3;
  private static final int LISTS = 4;
  private static final int END = 5;
  private static final int STRIDE = 6;

  /** In the place of properties that the record doesn't hold itself. */
  private static final int ELSEWHERE = -1;

  private static final int RECENT = 256;
  private static final int FIRST_RECORDS = 64;
  private static final int MOST_KEPT_RECORDS = 4096;

  private final Bytes copies = new Bytes(4096);
  private final Bytes older = new Bytes();
  private final Cursor cursor = new Cursor();

  /** The last record under each hash of a vertex. It is checked, so it needs no clearing. */
  private final int[] recent = new int[RECENT];

  private int[] records = new int[FIRST_RECORDS * STRIDE];
  private int recordsEnd;
  private @Nullable StoreSnapshot snapshot;

  /** Forgets all records, and reads from this snapshot from now on. */
  public void open(Snapshot graph) {
    snapshot = (StoreSnapshot) graph;
    copies.clear();
    recordsEnd = 0;
  }

  /**
   * Lets go of the snapshot.
   *
   * @throws dev.abreast.model.AbreastException {@code compacted} if its revision has left history,
   *     so that nothing which was read may be used
   */
  public void close() {
    StoreSnapshot graph = graph();
    snapshot = null;
    copies.release();
    if (records.length > MOST_KEPT_RECORDS * STRIDE) {
      records = new int[FIRST_RECORDS * STRIDE];
    }
    graph.store.horizon.checkRevision(graph.revision());
  }

  /** The record of a vertex, or {@link #ABSENT}. */
  public int load(int vertex) {
    int known = recent[vertex & (RECENT - 1)];
    if (known < recordsEnd && records[known + VERTEX] == vertex) {
      return known;
    }
    StoreSnapshot graph = graph();
    var cells = graph.store.entities.cells;
    int start = copies.length;
    if (!cells.readIfUnchanged(vertex, graph.position, copies)) {
      copies.length = start;
      copies.write(cells.read(vertex, graph.position, older));
    }
    return copies.length > start && Entity.isAlive(copies.data[start])
        ? parse(vertex, start)
        : ABSENT;
  }

  private int parse(int vertex, int start) {
    Bytes in = copies.seek(start);
    int identityLength = in.readVarint() >>> 1;
    int body = in.at + identityLength;
    int label = in.readVarint();
    if (label == Edges.IDENTITY_MARK) {
      return ABSENT;
    }
    int record = recordsEnd;
    records = record < records.length ? records : Arrays.copyOf(records, 2 * record);
    recordsEnd += STRIDE;
    recent[vertex & (RECENT - 1)] = record;
    records[record + VERTEX] = vertex;
    records[record + LABEL] = label - 1;
    records[record + ID] = in.at;
    int first = Properties.passField(in.seek(body));
    records[record + PROPERTIES] = first < 0 ? ELSEWHERE : first;
    records[record + LISTS] = in.at;
    records[record + END] = in.length;
    return record;
  }

  /** Whether this is the vertex's first label. */
  public boolean hasLabel(int record, Name label) {
    return record != ABSENT && records[record + LABEL] == graph().numberOfLabel(label);
  }

  /** As {@link Snapshot#id}, for a vertex that is there. */
  public Object id(int record) {
    return Values.read(copies.seek(records[record + ID]).readByte(), copies);
  }

  /** As {@link Snapshot#vertexProperty}. */
  public @Nullable Object property(int record, Name name) {
    if (record == ABSENT) {
      return null;
    }
    if (records[record + PROPERTIES] == ELSEWHERE) {
      return graph().vertexProperty(records[record + VERTEX], name);
    }
    int number = graph().numberOf(name);
    int end = records[record + LISTS];
    for (Bytes in = copies.seek(records[record + PROPERTIES]); in.at < end; ) {
      int header = in.readVarint();
      if (header >>> Values.TAG_BITS >= number) {
        return header >>> Values.TAG_BITS == number
            ? Values.read(header & Values.TAG_MASK, in)
            : null;
      }
      Values.skip(header & Values.TAG_MASK, in);
    }
    return null;
  }

  /** Whether a vertex has so few of these edges that its record holds them. */
  public boolean hasFewEdges(int record, Name type, Direction direction) {
    return findList(record, graph().numberOfType(type), direction) != ELSEWHERE;
  }

  /**
   * Appends each of a vertex's edges of one type, or of any, followed by its far end.
   *
   * @param only the one far end that counts, or {@link Snapshot#NONE} for all
   * @return false if it has given up, since there are over {@code most}
   */
  public boolean edges(
      int record, @Nullable Name type, Direction direction, int only, int most, LongArrayList out) {
    if (record == ABSENT) {
      return true;
    }
    int near = records[record + VERTEX];
    int number = type == null ? -1 : graph().numberOfType(type);
    boolean isOut = direction == Direction.OUT;
    int leaf = type == null ? ELSEWHERE : findList(record, number, direction);
    if (leaf == ELSEWHERE && only != Snapshot.NONE && type != null) {
      // Few edges have long lists at both ends.
      int reverse = findList(load(only), number, direction.reverse());
      if (reverse != ELSEWHERE) {
        if (holds(reverse, near)) {
          out.add(Edges.inList(near, number, isOut, only, 0));
          out.add(only);
        }
        return true;
      }
    }
    if (leaf == ELSEWHERE) {
      return edgesByCursor(near, type, direction, only, most, out);
    }
    int count = leaf == 0 ? 0 : copies.data[leaf] & TreeNode.MAX_COUNT;
    for (int i = 0; i < count; i++) {
      int far = farEnd(leaf, i);
      if (only == Snapshot.NONE || far == only) {
        out.add(Edges.inList(near, number, isOut, far, 0));
        out.add(far);
      }
    }
    return only != Snapshot.NONE || count <= most;
  }

  private boolean holds(int leaf, int vertex) {
    for (int i = leaf == 0 ? 0 : copies.data[leaf] & TreeNode.MAX_COUNT; i > 0; i--) {
      if (farEnd(leaf, i - 1) == vertex) {
        return true;
      }
    }
    return false;
  }

  private int farEnd(int leaf, int index) {
    return copies.intAt(leaf + 1 + index * Integer.BYTES);
  }

  /** Where a list's one narrow leaf is, or 0 if there is no such list, or {@link #ELSEWHERE}. */
  private int findList(int record, int type, Direction direction) {
    if (record == ABSENT || type < 0) {
      return 0;
    }
    int wanted = EdgeLists.code(type, direction);
    int end = records[record + END];
    for (Bytes in = copies.seek(records[record + LISTS]); in.at < end; ) {
      int code = in.readVarint();
      int length = in.readByte();
      if (code >= wanted) {
        return code > wanted
            ? 0
            : length > 0 && TreeNode.isNarrow(in.data[in.at] & 0xFF) ? in.at : ELSEWHERE;
      }
      in.at += length == 0 ? Integer.BYTES : length;
    }
    return 0;
  }

  private boolean edgesByCursor(
      int near, @Nullable Name type, Direction direction, int only, int most, LongArrayList out) {
    if (only == Snapshot.NONE) {
      graph().edges(near, type, direction, cursor);
    } else if (direction == Direction.OUT) {
      graph().edgesBetween(near, type, only, cursor);
    } else {
      graph().edgesBetween(only, type, near, cursor);
    }
    for (int count = 0; cursor.next(); count++) {
      if (count >= most) {
        return false;
      }
      out.add(cursor.edge());
      out.add(only == Snapshot.NONE ? cursor.vertex() : only);
    }
    return true;
  }

  private StoreSnapshot graph() {
    return requireNonNull(snapshot);
  }
}
