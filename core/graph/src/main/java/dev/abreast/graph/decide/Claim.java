package dev.abreast.graph.decide;

import static java.util.Objects.requireNonNull;

import dev.abreast.model.Change;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Index;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a long run has read, but for the guards that can be checked by themselves. If it must be run
 * again, the commits that would write any of that wait for it, and all others pass.
 */
final class Claim {
  final LongSet keys;
  private final Set<Index> walked = new HashSet<>();

  /** The ruling must know its reads. */
  Claim(Ruling ruling) {
    LongArrayList reads = requireNonNull(ruling.reads());
    keys = new LongOpenHashSet(reads.elements(), ruling.restAt(), reads.size() - ruling.restAt());
    ruling.spans().forEach(span -> walked.add(span.covered.index()));
  }

  boolean isWrittenBy(Content content) {
    List<Change> changes = content.changes();
    return changes == null
        || content.writes().longStream().anyMatch(keys::contains)
        || walked.stream().anyMatch(index -> mayEnter(index, changes, content.writes()));
  }

  private static boolean mayEnter(Index index, List<Change> changes, LongArrayList writes) {
    for (Change change : changes) {
      if (change instanceof Change.Put(VertexId vertex, Update update)
          && vertex.label().equals(index.label())
          && (update.replace()
              || RecentPuts.namesAny(update, RecentPuts.namesOf(index))
              || writes.contains(Footprint.comingOf(vertex)))) {
        return true;
      }
    }
    return false;
  }
}
