package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Lets input that passes a unique value from one vertex to another be loaded again from its start.
 *
 * <p>Once the rows {@code 1,A}, {@code 1,B} and {@code 2,A} are loaded, a constraint refuses the
 * first of them. So this finds the last place in the input at which all the unique values that it
 * changes are as the graph has them. Before that place, a batch that is refused sets those values
 * in place of its own. A later row would have set each anyway, so from that place on the graph is
 * the same.
 */
final class PassedValues {
  /** These bound its memory. A row that it misses can only be refused. */
  private static final long MOST_HASHES = Runtime.getRuntime().maxMemory() / 300;

  private static final long MOST_CHANGING = MOST_HASHES / 10;
  private static final int IDS_IN_A_READ = 500;

  private static final String UNIQUE =
      "SHOW CONSTRAINTS YIELD type, properties WHERE type IN ['NODE_PROPERTY_UNIQUENESS', 'NODE_KEY'] RETURN properties";

  private record Property(VertexId vertex, String name) {}

  private final Client client;

  /** What the graph has for each unique property to which the input gives several values. */
  private final Map<Property, @Nullable Object> stored = new HashMap<>();

  /** Places count the puts of a pass over the input. */
  private long place;

  private long loadedPlace;
  private boolean isRepeatable;

  PassedValues(Client client) {
    this.client = client;
  }

  /** {@code sources} are all those that put vertices, in their order. */
  void find(List<Source> sources) throws IOException {
    Set<Object> unique = uniqueNames();
    if (unique.isEmpty()) {
      return;
    }
    Set<Property> changing = new HashSet<>();
    var firstValues = new Long2IntOpenHashMap();
    forEachValue(
        sources,
        unique,
        (property, value) -> {
          long key = HashBag.hash(HashBag.hash(0, property.vertex()), property.name());
          int hash = Objects.hashCode(value);
          if (firstValues.getOrDefault(key, hash) != hash && changing.size() < MOST_CHANGING) {
            changing.add(property);
          } else if (firstValues.size() < MOST_HASHES) {
            firstValues.putIfAbsent(key, hash);
          }
        });
    if (changing.isEmpty()) {
      return;
    }
    changing.stream()
        .collect(groupingBy(property -> List.of(property.vertex().label(), property.name())))
        .values()
        .forEach(alike ->
            alike.stream().gather(Gatherers.windowFixed(IDS_IN_A_READ)).forEach(this::readStored));
    Set<Property> differing = new HashSet<>();
    forEachValue(
        sources,
        unique,
        (property, value) -> {
          if (changing.contains(property) && !Objects.equals(value, stored.get(property))) {
            differing.add(property);
          } else if (differing.remove(property) && differing.isEmpty()) {
            loadedPlace = place;
          }
        });
  }

  /** What to load if the next batch of the input is refused. */
  Batch replaceIn(Batch batch) {
    if (place >= loadedPlace) {
      return batch;
    }
    List<Change> changes = new ArrayList<>();
    for (Change change : batch.commit().changes()) {
      changes.add(
          change instanceof Change.Put put && ++place < loadedPlace ? withStored(put) : change);
    }
    return new Batch(new Commit(List.of(), changes), batch.lines(), batch.origin());
  }

  private Change withStored(Change.Put put) {
    Update own = put.update();
    Map<String, @Nullable Object> set = new LinkedHashMap<>(own.set());
    set.replaceAll((name, value) -> stored.getOrDefault(new Property(put.vertex(), name), value));
    return new Change.Put(
        put.vertex(), new Update(set, own.add(), own.replace(), own.ifExists(), own.labels()));
  }

  /** Gives the values of these properties, up to the first change that is not safe to repeat. */
  private void forEachValue(
      List<Source> sources, Set<Object> names, BiConsumer<Property, @Nullable Object> out)
      throws IOException {
    isRepeatable = true;
    for (Source source : sources) {
      source.read(batch -> {
        isRepeatable &= CommitFile.hasOnlyChanges(batch.commit());
        for (Change change : batch.commit().changes()) {
          isRepeatable &= CommitFile.isRepeatable(Commit.of(change));
          if (isRepeatable && change instanceof Change.Put put) {
            place++;
            put.update()
                .set()
                .forEach((name, value) -> {
                  if (names.contains(name)) {
                    out.accept(new Property(put.vertex(), name), value);
                  }
                });
          }
        }
      });
    }
    place = 0;
  }

  private Set<Object> uniqueNames() {
    Set<Object> names = new HashSet<>();
    try {
      Loader.rows(client, UNIQUE, Map.of())
          .forEach(row -> names.addAll((List<?>) requireNonNull(row.getFirst())));
    } catch (RuntimeException e) {
      // A node from before constraints doesn't know the statement.
      ErrorCode code = AbreastException.find(e).orElseThrow(() -> e).code();
      if (code != ErrorCode.BAD_QUERY && code != ErrorCode.UNSUPPORTED) {
        throw e;
      }
    }
    return names;
  }

  /** They all have one label and one name. */
  private void readStored(List<Property> properties) {
    String label = properties.getFirst().vertex().label();
    String name = properties.getFirst().name();
    String query =
        "UNWIND $ids AS id MATCH (v:%s {id: id}) WHERE labels(v)[0] = $label RETURN id, v.%s"
            .formatted(Loader.quoted(label), Loader.quoted(name));
    List<Object> ids = properties.stream().map(property -> property.vertex().id()).toList();
    for (var row : Loader.rows(client, query, Map.of("ids", ids, "label", label))) {
      stored.put(
          new Property(new VertexId(label, requireNonNull(row.getFirst())), name), row.getLast());
    }
  }
}
