package dev.abreast.transaction;

import dev.abreast.transaction.Data.Vertex;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the vertices in a range of a property by their ids, with some that lie outside it. No index
 * has that order. A short range is best listed and sorted, and the vertices of a long one soon turn
 * up in a walk by id. So it does both in step, until one of them ends.
 */
final class RangeById implements Supplier<List<Vertex>> {
  /** Null if the label has no such index. */
  private final @Nullable Supplier<List<Vertex>> byId;

  private final Supplier<List<Vertex>> byValue;
  private final List<Vertex> listed = new ArrayList<>();
  private final Set<Vertex> given = new HashSet<>();

  /** Those that are left, once the whole range has been listed. */
  private @Nullable Iterator<Vertex> left;

  RangeById(Span ids, Span range, Reader reader) {
    byId = reader.has(ids.index()) ? reader.walk(ids) : null;
    byValue = reader.walk(range);
  }

  @Override
  public List<Vertex> get() {
    while (left == null) {
      if (byId != null && listed.size() > given.size()) {
        List<Vertex> next = byId.get();
        given.addAll(next);
        return next;
      }
      if (!listed.addAll(byValue.get())) {
        listed.removeIf(given::contains);
        listed.sort(Reader::compare);
        left = listed.iterator();
      }
    }
    return left.hasNext() ? List.of(left.next()) : List.of();
  }
}
