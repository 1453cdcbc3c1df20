package dev.abreast.server;

import dev.abreast.model.Guard;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import dev.abreast.protocol.StoredJson;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The last results of some guards, by name, kept as small as the next delta allows. */
final class GuardResults {
  private record Kept(Supplier<MemberResult> result, int bytes) {}

  private final Map<String, Kept> byName = new HashMap<>();

  /** Only an {@code unchanged} guard reads its rows. For the others, a delta needs their number. */
  void put(String name, Guard.ByQuery guard, MemberResult result) {
    if (!(result instanceof Rows rows)) {
      byName.put(name, new Kept(() -> result, 0));
    } else if (guard instanceof Guard.Unchanged) {
      byte[] json = StoredJson.encodeResults(List.of(rows));
      byName.put(
          name,
          new Kept(() -> StoredJson.decodeResults(json, 0, json.length).getFirst(), json.length));
    } else {
      Rows blank = new Rows(rows.columns(), Collections.nCopies(rows.rows().size(), List.of()));
      byName.put(name, new Kept(() -> blank, 0));
    }
  }

  @Nullable MemberResult get(String name) {
    Kept kept = byName.get(name);
    return kept == null ? null : kept.result().get();
  }

  boolean has(String name) {
    return byName.containsKey(name);
  }

  int size() {
    return byName.size();
  }

  long bytes() {
    return byName.values().stream().mapToLong(Kept::bytes).sum();
  }

  void clear() {
    byName.clear();
  }
}
