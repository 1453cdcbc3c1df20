package dev.abreast.graph.decide;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.KeyField;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Terms;
import dev.abreast.graph.index.Indexes;
import dev.abreast.graph.memory.KeyedHash;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Change;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.HeapBytes;
import dev.abreast.transaction.Mark;
import dev.abreast.transaction.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What recent commits have put into the ordered indexes that queries walk. A vertex can come into a
 * span only by a put, and the last put that makes it or names a field of the index agrees with that
 * span in all that it names. So each put is judged by itself.
 */
final class RecentPuts {
  /** An index keeps this many puts, and up to the most while a snapshot still needs them. */
  private static final int KEPT_PUTS = Scale.of(2048, 20);

  private static final int MOST_PUTS = Scale.of(100_000, 200);
  private static final int MOST_INDEXES_OF_LABEL = 32;

  /** An index is followed until none of this many commits has walked it. */
  private static final int IDLE_COMMITS = Scale.of(2_000_000, 200);

  /** About what a put takes besides its id, with the longest mark. */
  private static final int PUT_BYTES = 512;

  /**
   * Where a vertex is afterwards, as far as that is known. Values may be long, so it keeps none. A
   * hash that two of them share costs only a second run.
   */
  private static final class Put {
    final long number;
    final VertexId vertex;

    /** The hash of each group's value, or null if that is unknown. */
    final @Nullable Long[] groups;

    /** That of the index's last field, or null if it is unknown. */
    @Nullable Mark mark;

    /** The group of a list's elements, or -1. It tells only whether the list is an odd one. */
    final int listAt;

    boolean wasLookedUp;

    Put(long number, VertexId vertex, Index index) {
      this.number = number;
      this.vertex = vertex;
      groups = new Long[index.groups().size()];
      listAt = listIn(index);
      mark = index.isById() ? Mark.of(vertex.id()) : null;
    }

    void learn(int field, @Nullable Object value) {
      if (field == listAt) {
        groups[field] = hashOf(Terms.ELEMENTS.keysOf(value).contains(Terms.ODD));
      } else if (field < groups.length) {
        groups[field] = hashOf(value);
      } else {
        mark = Mark.of(value);
      }
    }

    /** The hashes are those of the span's group. */
    boolean mayLieIn(Span span, long[] hashes) {
      if (mark != null && !span.contains(mark)) {
        return false;
      }
      for (int i = 0; i < groups.length; i++) {
        Long hash = groups[i];
        if (hash != null && hash != hashes[i]) {
          return false;
        }
      }
      return true;
    }

    long bytes() {
      return PUT_BYTES + HeapBytes.deep(vertex.id());
    }
  }

  /** The puts into one index. */
  private final class Track {
    final Index index;

    final List<String> names;

    final Deque<Put> puts = new ArrayDeque<>();

    /** It has those of the commits from this number on. */
    long start;

    long lastAsked;

    Track(Index index, long start) {
      this.index = index;
      this.start = start;
      names = namesOf(index);
    }

    void add(long number, VertexId vertex, Update update) {
      boolean namesAny = namesAny(update, names);
      // One that names none matters only if it makes the vertex, which then has none.
      if (!namesAny && !update.replace() && !writes.touch(Footprint.comingOf(vertex), number)) {
        return;
      }
      Put put = new Put(number, vertex, index);
      boolean keepsUnnamed = namesAny && !update.replace();
      for (int i = 0; i < names.size(); i++) {
        String label = KeyField.labelIn(names.get(i));
        String name = KeyField.propertyIn(names.get(i));
        if (label != null) {
          Boolean isAdded = update.labels().get(label);
          if (isAdded != null) {
            put.learn(i, isAdded ? true : null);
          }
        } else if (!update.add().containsKey(name)
            && (!keepsUnnamed || update.set().containsKey(name))) {
          put.learn(i, update.set().get(name));
        }
      }
      puts.add(put);
      bytes += put.bytes();
      while (puts.size() > (puts.element().number < oldestNeeded ? KEPT_PUTS : MOST_PUTS)) {
        dropOldest();
      }
    }

    void dropOldest() {
      Put put = puts.remove();
      bytes -= put.bytes();
      start = put.number + 1;
    }

    void shrinkTo(int count) {
      while (puts.size() > count) {
        dropOldest();
      }
    }
  }

  private final RecentWrites writes;
  private final Map<String, List<Track>> byLabel = new HashMap<>();

  private final Footprint probe = new Footprint();
  private final long mostBytes;

  /** About what the puts of all indexes take. */
  private long bytes;

  /** About the lowest number that will still be asked for. */
  long oldestNeeded;

  RecentPuts(RecentWrites writes, long mostBytes) {
    this.mostBytes = mostBytes;
    this.writes = writes;
  }

  /** The {@link KeyField}s of an index, which leaves out an id. */
  static List<String> namesOf(Index index) {
    List<String> names = new ArrayList<>(index.groups());
    if (!index.isById()) {
      names.add(index.property());
    }
    return names;
  }

  private static int listIn(Index index) {
    int at = index.groups().size() - 1;
    while (at >= 0 && !KeyField.isOfElements(index.groups().get(at))) {
      at--;
    }
    return at;
  }

  static boolean namesAny(Update update, List<String> names) {
    for (String name : names) {
      String label = KeyField.labelIn(name);
      String property = KeyField.propertyIn(name);
      if (label != null
          ? update.labels().containsKey(label)
          : update.set().containsKey(property) || update.add().containsKey(property)) {
        return true;
      }
    }
    return false;
  }

  /** Notes the commit that {@link RecentWrites#add} has just noted. */
  void add(long number, List<Change> changes) {
    if (byLabel.isEmpty()) {
      return;
    }
    for (Change change : changes) {
      if (change instanceof Change.Put(VertexId vertex, Update update)) {
        for (Track track : byLabel.getOrDefault(vertex.label(), List.of())) {
          track.add(number, vertex, update);
        }
      }
    }
    while (bytes > mostBytes) {
      Track longest = Collections.max(tracks(), Comparator.comparingInt(each -> each.puts.size()));
      longest.shrinkTo(longest.puts.size() / 2);
    }
    if (number % KEPT_PUTS == 0) {
      tracks().stream().filter(each -> number - each.lastAsked > IDLE_COMMITS).forEach(this::drop);
    }
  }

  /** Lets go of the puts of the commits below a number, whose ids a purge may have erased. */
  void releaseBelow(long number) {
    for (Track track : bytes == 0 ? List.<Track>of() : tracks()) {
      while (!track.puts.isEmpty() && track.puts.element().number < number) {
        track.dropOldest();
      }
    }
  }

  private List<Track> tracks() {
    return byLabel.values().stream().flatMap(List::stream).toList();
  }

  private void drop(Track track) {
    track.shrinkTo(0);
    requireNonNull(byLabel.get(track.index.label())).remove(track);
    byLabel.remove(track.index.label(), List.of());
  }

  private static long hashOf(@Nullable Object value) {
    return Keys.hashOfValue(value, KeyedHash.KEY);
  }

  /**
   * Whether a commit from one number up to another may have brought a vertex into what a walk has
   * covered.
   *
   * @param data some that hold just the commits below {@code dataEnd}
   */
  boolean touch(SpanRead read, long from, long end, Source data, long dataEnd) {
    Track track = trackOf(read.covered.index(), end);
    track.lastAsked = end;
    if (from < track.start) {
      return true;
    }
    long[] hashes = new long[read.covered.group().size()];
    List<@Nullable Object> group = read.covered.group();
    int listAt = listIn(track.index);
    Arrays.setAll(
        hashes, i -> hashOf(i == listAt ? (Object) (group.get(i) == null) : group.get(i)));
    for (Put put : track.puts.reversed()) {
      if (put.number < from) {
        break;
      }
      if (put.mayLieIn(read.covered, hashes) && read.wouldAdd(put.vertex)) {
        lookUp(put, track, data, dataEnd);
        if (put.mayLieIn(read.covered, hashes)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isProbeWrittenFrom(long number) {
    return probe.keys.longStream().anyMatch(key -> writes.touch(key, number));
  }

  private Track trackOf(Index index, long end) {
    if (byLabel.size() > Indexes.MAX_COUNT) {
      tracks().forEach(this::drop);
    }
    List<Track> tracks = byLabel.computeIfAbsent(index.label(), _ -> new ArrayList<>());
    for (Track track : tracks) {
      if (track.index.equals(index)) {
        return track;
      }
    }
    if (tracks.size() == MOST_INDEXES_OF_LABEL) {
      drop(Collections.min(tracks, Comparator.comparingLong(track -> track.lastAsked)));
    }
    tracks.add(new Track(index, end));
    return tracks.getLast();
  }

  /** Takes from the data those values that nothing has written between them and the put. */
  private void lookUp(Put put, Track track, Source data, long dataEnd) {
    if (put.wasLookedUp) {
      return;
    }
    put.wasLookedUp = true;
    Vertex vertex = data.find(put.vertex);
    for (int i = 0; vertex != null && i < track.names.size(); i++) {
      probe.keys.clear();
      probe.readVertex(put.vertex, true);
      probe.readField(put.vertex, track.names.get(i));
      if (!isProbeWrittenFrom(Math.min(put.number, dataEnd))) {
        String name = track.names.get(i);
        if (i == put.groups.length) {
          put.learn(i, data.startOf(vertex, name));
        } else if (KeyField.labelIn(name) != null) {
          put.learn(i, Groups.keysOf(vertex, name, data).iterator().next());
        } else {
          put.learn(i, data.paidProperty(vertex, KeyField.propertyIn(name)));
        }
      }
    }
  }
}
