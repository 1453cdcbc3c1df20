package dev.abreast.follow;

import dev.abreast.model.Change;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The vertices that a new copy must delete. Each step of a copy counts what it has written, so that
 * the next attempt can tell whether a client has added vertices to those.
 */
final class Leftovers {
  /** All vertices of the label are to be replaced. */
  private static final long ALL = -2;

  /** No copy has written under the label, so its vertices are a client's. */
  private static final long NONE = -1;

  /** Each page takes a count of its whole label, so pages are as large as the memory allows. */
  private static final long PAGE_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final GraphReader graph;

  /** For each label: {@link #ALL}, {@link #NONE}, or how many vertices a copy has there. */
  private final Map<String, Long> counts = new LinkedHashMap<>();

  /**
   * @param labels those of the earlier copy and of the new one
   * @param owned those that the earlier copy has claimed
   * @param earlier its {@link Bookmark#leftovers}
   */
  Leftovers(
      GraphReader graph,
      List<String> labels,
      List<String> owned,
      Map<String, Long> earlier,
      boolean replacesAll) {
    this.graph = graph;
    for (String label : labels) {
      counts.put(
          label,
          replacesAll ? ALL : owned.contains(label) ? earlier.getOrDefault(label, ALL) : NONE);
    }
  }

  /** What a bookmark keeps for these labels. */
  List<Long> countsOf(List<String> labels) {
    return labels.stream().map(label -> counts.getOrDefault(label, NONE)).toList();
  }

  /**
   * Sends their deletes.
   *
   * @throws CannotFollow before it would delete a client's vertex
   */
  void delete(Sender sender, boolean inSteps) {
    for (String label : List.copyOf(counts.keySet())) {
      if (countOf(label) == NONE) {
        continue;
      }
      List<VertexId> page = new ArrayList<>();
      AtomicLong bytes = new AtomicLong();
      Runnable deletePage =
          () -> {
            // A count that follows the listing includes any stranger in it.
            requireNoSurplus(label);
            page.forEach(vertex -> sender.accept(new Change.Delete(vertex)));
            page.clear();
            bytes.set(0);
            if (inSteps) {
              sender.flush();
            }
          };
      Consumer<VertexId> out =
          vertex -> {
            page.add(vertex);
            if (bytes.addAndGet(Sender.bytesOf(vertex)) >= PAGE_BYTES) {
              deletePage.run();
            }
          };
      if (inSteps) {
        graph.drain(label, out, deletePage);
      } else {
        graph.vertices(label, out);
      }
      deletePage.run();
    }
    sender.endDeletes();
    counts.replaceAll((_, _) -> NONE);
  }

  private void requireNoSurplus(String label) {
    long own = countOf(label);
    long surplus = own == ALL ? 0 : graph.countVertices(label) - own;
    if (surplus > 0) {
      throw new CannotFollow(
          "the graph has %,d more vertices labelled %s than the interrupted copy wrote. Nothing shows which are your own, so remove them or give them another first label, and run this again. --recopy would delete them"
              .formatted(surplus, label));
    }
  }

  private long countOf(String label) {
    return counts.getOrDefault(label, NONE);
  }

  /** The counts of all labels, once a step has applied. */
  List<Long> countsAfter(List<Change> step) {
    Map<String, Long> after = new LinkedHashMap<>(counts);
    count(step, after);
    return List.copyOf(after.values());
  }

  void pass(List<Change> step) {
    count(step, counts);
  }

  private static void count(List<Change> step, Map<String, Long> counts) {
    for (Change change : step) {
      if (change instanceof Change.Put put) {
        counts.computeIfPresent(put.vertex().label(), (_, count) -> Math.max(count, 0) + 1);
      } else if (change instanceof Change.Delete delete) {
        counts.computeIfPresent(
            delete.vertex().label(), (_, count) -> count > 0 ? count - 1 : count);
      }
    }
  }
}
