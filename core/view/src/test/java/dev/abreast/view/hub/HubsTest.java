package dev.abreast.view.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Axis;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Ranks;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Measure;
import dev.abreast.view.watch.Region;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A selection has each wanted edge once, at any recent revision, however the hub has changed. */
final class HubsTest {
  private static final VertexId MARKET = new VertexId("Market", 0);
  private static final Name OFFERS = Name.of("OFFERS");
  private static final Name SELLER = Name.of("Seller");
  private static final int SELLERS = 600;
  private static final int VALUES = 20;

  @AutoClose private final Graph graph = new Graph();
  private final Hubs hubs = new Hubs(64 << 20);
  private Random random = new Random(0);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aSelectionHasEveryWantedEdgeOnce(int seed) {
    random = new Random(seed);
    commit(new Change.Put(MARKET, Update.NONE));
    for (int i = 0; i < SELLERS; i++) {
      commit(new Change.Put(seller(i), update()), offer(i, update()));
    }
    List<Snapshot> recent = new ArrayList<>();
    int selections = 0;
    for (int step = 0; step < 600; step++) {
      changeOne();
      recent.addFirst(graph.pinNewest());
      Snapshot at = recent.get(random.nextInt(random.nextBoolean() ? 1 : Math.min(12, step + 1)));
      Measure order = random.nextBoolean() ? measure() : null;
      Hubs.Ask ask = ask(at, region(2), order, random.nextBoolean());
      long bound = order == null || random.nextInt(4) == 0 ? Long.MAX_VALUE : rank();
      long limit = ask.descends() && bound != Long.MAX_VALUE ? ~bound : bound;
      Map<Long, Integer> selected = select(at, ask, limit);
      if (selected != null) {
        selections++;
        check(at, ask, limit, selected);
      }
    }
    assertThat(selections).isGreaterThan(400);
  }

  @Test
  void changedEdgesAreSelectedByTheirValuesToo() {
    commit(new Change.Put(MARKET, Update.NONE));
    for (int i = 0; i < SELLERS; i++) {
      commit(new Change.Put(seller(2 * i), Update.NONE), offer(2 * i, price(1)));
    }
    var price = new Measure(new Load(Load.Kind.EDGE_PROPERTY, Name.of("a")), Axis.RANK);
    var dear = new Region.Span(price, Ranks.of(9L), Ranks.of(9L), Region.Width.ONE_VALUE, 0);
    Hubs.Ask ask = ask(graph.pinNewest(), dear, null, false);
    assertThat(select(graph.pinNewest(), ask, Long.MAX_VALUE)).isNull();
    assertThat(select(graph.pinNewest(), ask, Long.MAX_VALUE)).isEmpty();

    IntStream.range(0, 50).forEach(i -> commit(offer(2 * i, price(i < 3 ? 9 : 2))));

    assertThat(select(graph.pinNewest(), ask, Long.MAX_VALUE)).hasSize(3);
  }

  private void check(Snapshot at, Hubs.Ask ask, long bound, Map<Long, Integer> selected) {
    Map<Long, Integer> all = new HashMap<>();
    Map<Long, Integer> wanted = new HashMap<>();
    for (Cursor edges = at.edges(ask.vertex(), OFFERS, Direction.IN, new Cursor());
        edges.next(); ) {
      all.put(edges.edge(), edges.vertex());
      if (at.label(edges.vertex()).equals(SELLER)
          && isIn(ask.region(), at, edges)
          && (ask.order() == null || isWithin(bound, ask.order(), ask.descends(), at, edges))) {
        wanted.put(edges.edge(), edges.vertex());
      }
    }
    assertThat(all.entrySet().containsAll(selected.entrySet())).isTrue();
    assertThat(selected.entrySet().containsAll(wanted.entrySet())).isTrue();
  }

  private static boolean isWithin(
      long bound, Measure order, boolean descends, Snapshot at, Cursor edge) {
    long measured = order.of(read(order, at, edge));
    return order.isOdd(measured) || (descends ? ~measured : measured) <= bound;
  }

  private static boolean isIn(Region region, Snapshot at, Cursor edge) {
    return switch (region) {
      case Region.Span span -> {
        long measured = span.measure().of(read(span.measure(), at, edge));
        yield span.measure().isOdd(measured) || (span.low() <= measured && measured <= span.high());
      }
      case Region.Area(var x, var y) ->
          (isIn(x, at, edge) && isIn(y, at, edge)) || isOdd(x, at, edge) || isOdd(y, at, edge);
      case Region.All(var parts) -> parts.stream().allMatch(part -> isIn(part, at, edge));
      case Region.Any(var parts) -> parts.stream().anyMatch(part -> isIn(part, at, edge));
    };
  }

  private static boolean isOdd(Region.Span span, Snapshot at, Cursor edge) {
    Object value = read(span.measure(), at, edge);
    return value != null && span.measure().isOdd(span.measure().of(value));
  }

  private static @Nullable Object read(Measure measure, Snapshot at, Cursor edge) {
    var value = new Registers(1);
    measure.load().read(at, edge.vertex(), edge.edge(), null, value, 0);
    return value.get(0);
  }

  /** The far end of each edge, or null if there is no copy. The graph moves on meanwhile. */
  private @Nullable Map<Long, Integer> select(Snapshot at, Hubs.Ask ask, long bound) {
    Hubs.Answer answer = hubs.select(at, ask);
    while (answer instanceof Hubs.NotYet) {
      answer = hubs.select(at, ask);
    }
    if (!(answer instanceof Hubs.Selected(Selection selection))) {
      return null;
    }
    if (bound != Long.MAX_VALUE && random.nextInt(4) == 0) {
      changeOne();
      hubs.tidy(graph.pinNewest(), 0);
    }
    selection.prefetchesEdges = random.nextBoolean();
    Map<Long, Integer> selected = new HashMap<>();
    while (selection.next(bound)) {
      assertThat(selected.put(selection.edge(), selection.vertex())).isNull();
    }
    return selected;
  }

  private static Hubs.Ask ask(
      Snapshot at, Region region, @Nullable Measure order, boolean descends) {
    int market = at.findVertex(Name.of("Market"), 0L);
    return new Hubs.Ask(market, OFFERS, Direction.IN, SELLER, region, order, descends, 1);
  }

  /** Most changes are to a few sellers, so that their readings are kept and spoilt often. */
  private void changeOne() {
    int number = random.nextInt(random.nextInt(4) == 0 ? SELLERS : 40);
    VertexId seller = seller(number);
    switch (random.nextInt(8)) {
      case 0 -> commit(new Change.Unlink(new EdgePattern(seller, "OFFERS", MARKET)));
      case 1 -> commit(new Change.Delete(seller));
      case 2, 3, 4 -> commit(new Change.Put(seller, Update.NONE), offer(number, update()));
      default -> commit(new Change.Put(seller, update()));
    }
  }

  private Region region(int depth) {
    return switch (random.nextInt(depth == 0 ? 2 : 6)) {
      case 0, 1 -> span();
      case 2 -> new Region.Area(span(), span());
      case 3 -> new Region.Any(List.of(region(depth - 1), region(depth - 1)));
      case 4 -> new Region.All(List.of(region(depth - 1), region(depth - 1)));
      default -> Region.All.EVERYWHERE;
    };
  }

  private Region.Span span() {
    long one = rank();
    long other = random.nextInt(6) == 0 ? Ranks.NULL : rank();
    return new Region.Span(
        measure(), Math.min(one, other), Math.max(one, other), Region.Width.BETWEEN_BOUNDS, 0);
  }

  private Measure measure() {
    var kind = random.nextBoolean() ? Load.Kind.EDGE_PROPERTY : Load.Kind.VERTEX_PROPERTY;
    return new Measure(
        new Load(kind, Name.of(property())), random.nextInt(4) == 0 ? Axis.NUMBER : Axis.RANK);
  }

  private long rank() {
    return Ranks.of((long) random.nextInt(VALUES));
  }

  private String property() {
    return random.nextBoolean() ? "a" : "b";
  }

  private Update update() {
    int pick = random.nextInt(VALUES + 3);
    Object value = pick < VALUES ? Long.valueOf(pick) : pick == VALUES ? "odd" : null;
    return Update.setting(Collections.singletonMap(property(), value));
  }

  private static Update price(long price) {
    return Update.setting(Map.of("a", price));
  }

  private static VertexId seller(int number) {
    return new VertexId(number % 14 == 13 ? "Broker" : "Seller", number);
  }

  private static Change offer(int seller, Update update) {
    String key = seller % 3 == 0 ? "key" : "";
    return new Change.Link(new EdgeId(seller(seller), "OFFERS", MARKET, key), update);
  }

  private void commit(Change... changes) {
    var _ = graph.apply(1, Commit.of(changes));
  }
}
