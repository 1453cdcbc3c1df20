package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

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
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets input that passes a unique value from one vertex to another be loaded again from its start.
 *
 * <p>Once the rows {@code 1,A}, {@code 1,B} and {@code 2,A} are loaded, a constraint refuses the
 * first of them. So this finds the last place in the input at which the vertices whose unique
 * values it changes are as the graph has them. If the graph also has a value where the input passes
 * it, an earlier run has come that far. Those vertices then keep their unique values up to that
 * place, and get only the last of their other values. So from that place on the graph is the same,
 * and a run that stops before it has taken nothing back.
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
  private Set<Object> unique = Set.of();

  /** The vertices to which the input gives several values of one unique property. */
  private final Set<VertexId> changing = new HashSet<>();

  /** What the graph has for their unique properties. */
  private Map<Property, @Nullable Object> stored = Map.of();

  /** Where each of their properties is last set, up to {@link #loadedPlace}. */
  private final Map<Property, Long> lastPlaces = new HashMap<>();

  /** Places count the puts of a pass over the input. */
  private long place;

  private long loadedPlace;

  PassedValues(Client client) {
    this.client = client;
  }

  /** {@code sources} are all those that put vertices, in their order. */
  void find(List<Source> sources) throws IOException {
    unique = uniqueNames();
    if (unique.isEmpty()) {
      return;
    }
    findChanging(sources);
    if (changing.isEmpty()) {
      return;
    }
    stored =
        read(
            changing.stream()
                .flatMap(
                    vertex -> unique.stream().map(name -> new Property(vertex, (String) name))));
    findLoadedPlace(sources);
    if (loadedPlace == 0 || !hasBeenPassedOn(sources)) {
      loadedPlace = 0;
      return;
    }
    Set<VertexId> present = stored.keySet().stream().map(Property::vertex).collect(toSet());
    forEachValue(
        sources,
        (property, _) -> {
          if (place <= loadedPlace && present.contains(property.vertex())) {
            lastPlaces.put(property, place);
          }
        });
  }

  private void findChanging(List<Source> sources) throws IOException {
    var firstValues = new Long2IntOpenHashMap();
    forEachUniqueValue(
        sources,
        (property, value) -> {
          long key = HashBag.hash(HashBag.hash(0, property.vertex()), property.name());
          int hash = Objects.hashCode(value);
          if (firstValues.getOrDefault(key, hash) != hash
              && changing.size() < MOST_CHANGING / unique.size()) {
            changing.add(property.vertex());
          } else if (firstValues.size() < MOST_HASHES) {
            firstValues.putIfAbsent(key, hash);
          }
        });
  }

  private void findLoadedPlace(List<Source> sources) throws IOException {
    Set<Property> differing = new HashSet<>();
    forEachPut(
        sources,
        put -> {
          if (!changing.contains(put.vertex())) {
            return;
          }
          valuesOf(put)
              .forEach((name, value) -> {
                Property property = new Property(put.vertex(), name);
                if (unique.contains(name) && !Objects.equals(value, stored.get(property))) {
                  differing.add(property);
                } else {
                  differing.remove(property);
                }
              });
          loadedPlace = differing.isEmpty() ? place : loadedPlace;
        });
  }

  /** Whether a value from before the loaded place is with a vertex that a later row gives it to. */
  private boolean hasBeenPassedOn(List<Source> sources) throws IOException {
    Map<List<Object>, VertexId> givers = new HashMap<>();
    Set<Map.Entry<Property, Object>> taken = new HashSet<>();
    forEachUniqueValue(
        sources,
        (property, value) -> {
          if (value == null) {
            return;
          }
          // A constraint takes 5.0 for 5.
          Object same =
              value instanceof Double number && number % 1 == 0
                  ? (Object) number.longValue()
                  : value;
          List<Object> key = List.of(property.name(), same);
          VertexId giver = givers.get(key);
          if (giver != null && !giver.equals(property.vertex()) && taken.size() < MOST_CHANGING) {
            taken.add(Map.entry(property, value));
          }
          if (place < loadedPlace
              && changing.contains(property.vertex())
              && givers.size() < MOST_CHANGING) {
            givers.putIfAbsent(key, property.vertex());
          }
        });
    Map<Property, @Nullable Object> held = read(taken.stream().map(Map.Entry::getKey));
    return taken.stream().anyMatch(each -> each.getValue().equals(held.get(each.getKey())));
  }

  /** What to load for the next batch of the input. */
  Batch replaceIn(Batch batch) {
    if (place >= loadedPlace) {
      return batch;
    }
    List<Change> changes = new ArrayList<>();
    for (Change change : batch.commit().changes()) {
      changes.add(
          change instanceof Change.Put put && ++place < loadedPlace
              ? withoutOldValues(put)
              : change);
    }
    return new Batch(new Commit(List.of(), changes), batch.lines(), batch.origin());
  }

  private Change withoutOldValues(Change.Put put) {
    Update own = put.update();
    Map<String, @Nullable Object> set = new LinkedHashMap<>();
    valuesOf(put)
        .forEach((name, value) -> {
          Property property = new Property(put.vertex(), name);
          if (stored.containsKey(property)) {
            set.put(name, stored.get(property));
          } else if (own.replace()
              ? own.set().containsKey(name)
              : lastPlaces.getOrDefault(property, place) == place) {
            set.put(name, value);
          }
        });
    return new Change.Put(
        put.vertex(), new Update(set, own.add(), own.replace(), own.ifExists(), own.labels()));
  }

  private void forEachUniqueValue(List<Source> sources, BiConsumer<Property, @Nullable Object> out)
      throws IOException {
    forEachValue(
        sources,
        (property, value) -> {
          if (unique.contains(property.name())) {
            out.accept(property, value);
          }
        });
  }

  private void forEachValue(List<Source> sources, BiConsumer<Property, @Nullable Object> out)
      throws IOException {
    forEachPut(
        sources,
        put ->
            valuesOf(put)
                .forEach((name, value) -> out.accept(new Property(put.vertex(), name), value)));
  }

  /** A put that replaces a vertex's properties also removes the unique values that it lacks. */
  private Map<String, @Nullable Object> valuesOf(Change.Put put) {
    if (!put.update().replace()) {
      return put.update().set();
    }
    Map<String, @Nullable Object> values = new LinkedHashMap<>(put.update().set());
    unique.stream()
        .filter(name -> !name.equals("id"))
        .forEach(name -> values.putIfAbsent((String) name, null));
    return values;
  }

  private void forEachPut(List<Source> sources, Consumer<Change.Put> out) throws IOException {
    Source.forEachRepeatable(
        sources,
        change -> {
          if (change instanceof Change.Put put) {
            place++;
            out.accept(put);
          }
        });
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

  /** It leaves out those of vertices that the graph lacks. */
  private Map<Property, @Nullable Object> read(Stream<Property> properties) {
    Map<Property, @Nullable Object> values = new HashMap<>();
    for (List<Property> alike :
        properties
            .collect(groupingBy(each -> List.of(each.vertex().label(), each.name())))
            .values()) {
      alike.stream()
          .gather(Gatherers.windowFixed(IDS_IN_A_READ))
          .forEach(page -> read(page, values));
    }
    return values;
  }

  /** They all have one label and one name. */
  private void read(List<Property> properties, Map<Property, @Nullable Object> values) {
    String label = properties.getFirst().vertex().label();
    String name = properties.getFirst().name();
    String query =
        "UNWIND $ids AS id MATCH (v:%s {id: id}) WHERE labels(v)[0] = $label RETURN id, v.%s"
            .formatted(Loader.quoted(label), Loader.quoted(name));
    List<Object> ids = properties.stream().map(property -> property.vertex().id()).toList();
    for (var row : Loader.rows(client, query, Map.of("ids", ids, "label", label))) {
      values.put(
          new Property(new VertexId(label, requireNonNull(row.getFirst())), name), row.getLast());
    }
  }
}
