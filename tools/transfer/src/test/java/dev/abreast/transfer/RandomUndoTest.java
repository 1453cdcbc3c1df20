package dev.abreast.transfer;

import static dev.abreast.transfer.UndoScene.EXISTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares undos with a model that knows only the whole graph at each revision. */
class RandomUndoTest {
  private record Place(Object element, String name) {}

  @AutoClose private final UndoScene scene = new UndoScene();

  static IntStream seeds() {
    int first = Integer.getInteger("firstSeed", 0);
    return IntStream.concat(
        IntStream.range(first, first + Integer.getInteger("seeds", 150)),
        IntStream.of(1023, 1514, 1639, 1793, 3055, 3813, 5652));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void withNoLaterCommitTheGraphIsAsBefore(int seed) {
    Random random = begin(scene, seed);
    var before = scene.content();
    IntStream.range(0, 8).forEach(_ -> scene.bad(draw(random)));

    undoWithKills(random);

    assertThat(scene.conflicts).isEmpty();
    assertThat(scene.content()).isEqualTo(before);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachElementIsTakenBackWholeOrNotAtAll(int seed) {
    Random random = mix(scene, seed);
    long end = scene.cluster.revision();
    var now = scene.content();
    Map<Place, Object> firstValues = new HashMap<>();
    Set<Place> overwritten = new HashSet<>();
    for (long revision = 1; revision <= end; revision++) {
      var before = scene.contentAt(revision - 1);
      for (Place place : differences(before, scene.contentAt(revision))) {
        if (scene.bad.contains(revision) && !firstValues.containsKey(place)) {
          firstValues.put(place, valueAt(place, before));
        } else if (!scene.bad.contains(revision) && firstValues.containsKey(place)) {
          overwritten.add(place);
        }
      }
    }

    undoWithKills(random);

    var undone = scene.content();
    for (Place place : differences(now, undone)) {
      if (place.name.equals(EXISTS) || undone.containsKey(place.element)) {
        assertThat(firstValues).containsEntry(place, valueAt(place, undone));
      }
      assertThat(overwritten).filteredOn(at -> !at.name.startsWith(":")).doesNotContain(place);
    }
    for (long revision = end + 1; revision <= scene.cluster.revision(); revision++) {
      assertWhole(now, scene.contentAt(revision), undone);
    }
    Set<Object> changed = new HashSet<>();
    differences(now, undone).forEach(place -> changed.add(place.element));
    firstValues.forEach((place, value) -> {
      boolean isDue = changed.contains(place.element) || scene.conflicts.isEmpty();
      boolean isNewcomer = overwritten.contains(new Place(place.element, EXISTS));
      if (isDue
          && !isNewcomer
          && !overwritten.contains(place)
          && undone.containsKey(place.element)) {
        assertThat(valueAt(place, undone)).as("%s", place).isEqualTo(value);
      }
    });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void killsAndFurtherRunsChangeNothingMore(int seed) {
    try (UndoScene undisturbed = new UndoScene()) {
      mix(undisturbed, seed);
      undisturbed.undo();
      undoWithKills(mix(scene, seed));
      assertThat(scene.content()).isEqualTo(undisturbed.content());
      long revision = scene.cluster.revision();

      scene.undo();

      assertThat(scene.cluster.revision()).isEqualTo(revision);
      assertThat(scene.conflicts).hasSameSizeAs(undisturbed.conflicts);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noValueIsLostThatCameAfterTheArchivesEnd(int seed) {
    Random random = mix(scene, seed);
    var archived = scene.content();
    scene.stopArchive();
    IntStream.range(0, 3).forEach(_ -> scene.good(draw(random)));
    var now = scene.content();

    scene.undo();

    for (Place place : differences(archived, now)) {
      if (!place.name.startsWith(":") && valueAt(place, now) != null) {
        assertThat(valueAt(place, scene.content())).as("%s", place).isEqualTo(valueAt(place, now));
      }
    }
  }

  /** Each element is as it was or as it ends, and no edge comes or goes apart from such an end. */
  private static void assertWhole(
      Map<Object, Map<String, Object>> start,
      Map<Object, Map<String, Object>> state,
      Map<Object, Map<String, Object>> end) {
    for (Place place : differences(start, end)) {
      assertThat(state.get(place.element)).isIn(start.get(place.element), end.get(place.element));
      if (place.element instanceof EdgeId edge && place.name.equals(EXISTS)) {
        for (VertexId vertex : List.of(edge.from(), edge.to())) {
          if (start.containsKey(vertex) != end.containsKey(vertex)) {
            assertThat(state.containsKey(edge)).isEqualTo(state.containsKey(vertex));
          }
        }
      }
    }
  }

  private void undoWithKills(Random random) {
    for (int kills = 0; kills < 2; kills++) {
      scene.commitsUntilKill = random.nextInt(4);
      try {
        scene.undo();
      } catch (UndoScene.Killed _) {
        // The next run goes on.
      }
    }
    scene.commitsUntilKill = Integer.MAX_VALUE;
    scene.undo();
  }

  private static Random begin(UndoScene scene, int seed) {
    Random random = new Random(seed);
    scene.mostChanges = 1 + random.nextInt(6);
    scene.constrain("CREATE CONSTRAINT one FOR (l:Load) REQUIRE l.p0 IS UNIQUE");
    scene.constrain("CREATE CONSTRAINT two FOR (l:L0) REQUIRE (l.p1, l.p2) IS UNIQUE");
    scene.constrain("CREATE CONSTRAINT three FOR ()-[e:ON]-() REQUIRE e.p0 IS UNIQUE");
    IntStream.range(0, 40).forEach(_ -> scene.good(draw(random)));
    return random;
  }

  private static Random mix(UndoScene scene, int seed) {
    Random random = begin(scene, seed);
    for (int i = 0; i < 10; i++) {
      if (random.nextInt(10) < i) {
        scene.good(draw(random));
      } else {
        scene.bad(draw(random));
      }
    }
    return random;
  }

  private static Object valueAt(Place place, Map<Object, Map<String, Object>> content) {
    return content.getOrDefault(place.element, Map.of()).get(place.name);
  }

  private static Set<Place> differences(
      Map<Object, Map<String, Object>> one, Map<Object, Map<String, Object>> other) {
    Set<Place> places = new HashSet<>();
    for (var content : List.of(one, other)) {
      content.forEach((element, values) ->
          values.keySet().forEach(name -> places.add(new Place(element, name))));
    }
    places.removeIf(place -> Objects.equals(valueAt(place, one), valueAt(place, other)));
    return places;
  }

  /** The values are few, so they come back, and meet the constraints. */
  private static Commit draw(Random random) {
    List<Change> changes = new ArrayList<>();
    for (int i = random.nextInt(4); i >= 0; i--) {
      VertexId from = new VertexId("Load", random.nextInt(12));
      VertexId to = new VertexId("Load", random.nextInt(12));
      String key = random.nextBoolean() ? "" : "k";
      Long value = random.nextInt(4) == 0 ? null : random.nextLong(4);
      Map<String, Object> set = Collections.singletonMap("p" + random.nextInt(3), value);
      Map<String, Boolean> labels = Map.of("L" + random.nextInt(2), random.nextBoolean());
      switch (random.nextInt(7)) {
        case 0 -> changes.add(new Change.Delete(from));
        case 1 -> changes.add(new Change.Unlink(new EdgePattern(from, "ON", null)));
        case 2, 3, 4 ->
            changes.add(new Change.Put(from, new Update(set, Map.of(), false, false, labels)));
        default -> {
          changes.add(new Change.Put(from, Update.NONE));
          changes.add(new Change.Put(to, Update.NONE));
          changes.add(new Change.Link(new EdgeId(from, "ON", to, key), Update.setting(set)));
        }
      }
    }
    return new Commit(List.of(), changes);
  }
}
