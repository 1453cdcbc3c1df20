package dev.abreast.view.watch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Axis;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Interval;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Ranks;
import dev.abreast.model.TextRanks;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** The index against a plain list of watches, with real events from a graph of moving points. */
class WatchIndexTest {
  private static final Name LABEL = Name.of("P");
  private static final List<Measure> AXES =
      Stream.of("x", "y")
          .map(name -> new Measure(new Load(Load.Kind.VERTEX_PROPERTY, Name.of(name)), Axis.RANK))
          .toList();
  private static final Sieve.Test PASSES_ALL =
      new Sieve.Test() {
        @Override
        public boolean isWorthAsking(long mask, int views) {
          return false;
        }

        @Override
        public boolean passes(Event event, Sieve sieve) {
          return true;
        }
      };

  private record Box(int view, int sieve, long x, long y, long side) {
    boolean holds(long[] point) {
      return point != null
          && x <= point[0]
          && point[0] <= x + side
          && y <= point[1]
          && point[1] <= y + side;
    }
  }

  @Test
  void aMoveReachesTheBoxesThatItLeavesOrEntersAndLooksAtFewOthers() {
    var random = new Random(1);
    var index = new WatchIndex();
    var router = new Router(index.interest, 0);
    List<Box> boxes = new ArrayList<>();
    long[][] points = new long[50][];
    try (Graph graph = new Graph()) {
      for (int round = 0; round < 500; round++) {
        for (int i = 0; i < 20; i++) {
          boxes.add(watch(index, 20 * round + i + 1, random));
        }
        Box gone = boxes.remove(random.nextInt(boxes.size()));
        index.remove(Keys.label(LABEL), -1, gone.sieve, gone.view);
        index.sieves.release(gone.sieve);

        int id = random.nextInt(points.length);
        long[] old = points[id];
        long[] now = {random.nextLong(-5000, 5000), random.nextLong(-5000, 5000)};
        points[id] = now;
        graph.apply(
            0,
            Commit.of(
                new Change.Put(
                    new VertexId("P", id), Update.setting(Map.of("x", now[0], "y", now[1])))));
        Set<Integer> reached = new HashSet<>();
        Routing.route(
            router, index, round, graph.pinNewest(), false, (view, _) -> reached.add(view));
        Set<Integer> concerned =
            boxes.stream()
                .filter(box -> box.holds(old) || box.holds(now))
                .map(Box::view)
                .collect(Collectors.toSet());
        assertThat(reached).isEqualTo(concerned);
      }
    }
    assertThat(router.probe.candidates / 500).isLessThan(boxes.size() / 20);
    assertThat(index.sieves.size()).isEqualTo(boxes.size());
  }

  /** A few properties are in many filters and get grids, and each of the others is in few. */
  @Test
  void aWriteReachesJustTheFiltersThatItsVertexPassedOrPasses() {
    var random = new Random(2);
    var index = new WatchIndex();
    var router = new Router(index.interest, 0);
    List<Filter> filters = new ArrayList<>();
    try (Graph graph = new Graph()) {
      Map<String, Object> old = Map.of();
      for (int round = 0; round < 600; round++) {
        for (int i = 0; i < 16 && round < 150; i++) {
          Region region = filter(random, 2);
          int view = 16 * round + i + 1;
          int sieve =
              index.sieves.hold(
                  new Sieve(PASSES_ALL, new Object[] {view}, new Object[0], 0, region));
          index.add(Keys.label(LABEL), -1, sieve, view);
          filters.add(new Filter(view, sieve, region));
        }
        for (int i = 0; i < 4; i++) {
          Filter gone = filters.remove(random.nextInt(filters.size()));
          index.remove(Keys.label(LABEL), -1, gone.sieve, gone.view);
          index.sieves.release(gone.sieve);
        }

        Map<String, Object> values = new HashMap<>();
        old.keySet().forEach(name -> values.put(name, null));
        values.put("round", (long) round);
        for (int i = 0; i < 4; i++) {
          values.put(someProperty(random), random.nextLong(10));
        }
        graph.apply(0, Commit.of(new Change.Put(new VertexId("P", 1), Update.setting(values))));
        Set<Integer> reached = new HashSet<>();
        Routing.route(
            router, index, round, graph.pinNewest(), false, (view, _) -> reached.add(view));
        Map<String, Object> before = old;
        assertThat(reached)
            .isEqualTo(
                filters.stream()
                    .filter(each -> holds(each.region, before) || holds(each.region, values))
                    .map(Filter::view)
                    .collect(Collectors.toSet()));
        old = new HashMap<>(values);
        old.values().removeIf(Objects::isNull);
      }
    }
    assertThat(index.sieves.size()).isZero();
  }

  private record Filter(int view, int sieve, Region region) {}

  private static String someProperty(Random random) {
    return "p" + random.nextInt(1 << random.nextInt(7));
  }

  private static Region filter(Random random, int depth) {
    if (depth == 0 || random.nextInt(3) == 0) {
      var load = new Load(Load.Kind.VERTEX_PROPERTY, Name.of(someProperty(random)));
      long low = random.nextLong(10);
      return new Region.Span(
          new Measure(load, Axis.RANK),
          Ranks.of(low),
          Ranks.of(low + random.nextInt(6)),
          Region.Width.BETWEEN_BOUNDS,
          0);
    }
    List<Region> parts = List.of(filter(random, depth - 1), filter(random, depth - 1));
    return random.nextInt(3) == 0 ? Region.any(parts) : Region.all(parts);
  }

  private static boolean holds(Region region, Map<String, Object> values) {
    return switch (region) {
      case Region.Span span -> {
        long rank = Ranks.of(values.get(span.measure().load().name().text()));
        yield span.low() <= rank && rank <= span.high();
      }
      case Region.All(var parts) -> parts.stream().allMatch(part -> holds(part, values));
      case Region.Any(var parts) -> parts.stream().anyMatch(part -> holds(part, values));
      case Region.Area _ -> throw new AssertionError("no filter has an area");
    };
  }

  @Test
  void aStringReachesItsOwnPrefixesHoweverLongAStartTheyShare() {
    var index = new WatchIndex();
    var router = new Router(index.interest, 0);
    List<String> prefixes = new ArrayList<>();
    Set<Integer> reached = new HashSet<>();
    for (int i = 0; i < 5000; i++) {
      String prefix = "https://fleet.example/order-" + i;
      prefixes.add(prefix);
      var interval =
          new Interval(Ranks.of(prefix), TextRanks.lastWithPrefix(prefix), prefix, prefix);
      var span = new Region.Span(AXES.getFirst(), interval, Region.Width.SOME_VALUES, 0);
      int sieve =
          index.sieves.hold(new Sieve(PASSES_ALL, new Object[] {i}, new Object[0], 0, span));
      index.add(Keys.label(LABEL), -1, sieve, i + 1);
    }
    try (Graph graph = new Graph()) {
      graph.apply(
          0,
          Commit.of(
              new Change.Put(
                  new VertexId("P", 1), Update.setting(Map.of("x", prefixes.get(4321) + "9")))));
      Routing.route(router, index, 0, graph.pinNewest(), false, (view, _) -> reached.add(view - 1));
    }
    assertThat(reached).containsExactlyInAnyOrder(4, 43, 432, 4321);
    assertThat(router.probe.candidates).isLessThan(100);
  }

  @Test
  void watchesAreCountedAndOneThatWasNeverHeldIsABrokenInvariant() {
    var index = new WatchIndex();
    for (int copies : new int[] {2, 40}) {
      for (int i = 0; i < copies; i++) {
        index.add(7, 1, Watches.NO_SIEVE, 1 + i / 2);
      }
      for (int i = 0; i < copies; i++) {
        index.remove(7, 1, Watches.NO_SIEVE, 1 + i / 2);
      }
      Assertions.assertThatThrownBy(() -> index.remove(7, 1, Watches.NO_SIEVE, 1))
          .isInstanceOf(BrokenInvariant.class);
    }
  }

  private static Box watch(WatchIndex index, int view, Random random) {
    long[] corner = {random.nextLong(-5000, 5000), random.nextLong(-5000, 5000)};
    long side = random.nextLong(1L << random.nextInt(10));
    List<Region> spans = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      spans.add(
          new Region.Span(
              AXES.get(i),
              Ranks.of(corner[i]),
              Ranks.of(corner[i] + side),
              Region.Width.BETWEEN_BOUNDS,
              0));
    }
    int sieve =
        index.sieves.hold(
            new Sieve(PASSES_ALL, new Object[] {view}, new Object[0], 0, Region.all(spans)));
    index.add(Keys.label(LABEL), -1, sieve, view);
    return new Box(view, sieve, corner[0], corner[1], side);
  }
}
