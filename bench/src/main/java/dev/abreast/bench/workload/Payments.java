package dev.abreast.bench.workload;

import static dev.abreast.bench.workload.Changes.add;
import static dev.abreast.bench.workload.Changes.amend;
import static dev.abreast.bench.workload.Changes.inBatches;
import static dev.abreast.bench.workload.Changes.link;
import static dev.abreast.bench.workload.Changes.properties;
import static dev.abreast.bench.workload.Changes.put;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cards that pay in shops. Each payment is an edge with a key, and a card has six in parallel to
 * each of its three usual shops; a new one expires its oldest. Every id is a string that is not
 * ASCII. Cards are erased and issued again under the same id, and so are shops, with all their
 * edges. A hot commit changes the fee of the network that three in four shops clear with.
 */
public final class Payments implements Workload {
  private static final int USUAL_SHOPS = 3;
  private static final int PAYMENTS_PER_CARD = 18;

  /** Its payments, its bank and its favourite shop. */
  private static final int EDGES_PER_CARD = PAYMENTS_PER_CARD + 2;

  private static final int EDGES_PER_SHOP = 800;
  private static final int NETWORKS = 9;
  private static final int BANKS = 40;

  /** Shops are drawn by this power of a uniform number: the busiest of 25,000 takes 1 in 850. */
  private static final double SHOP_SKEW = 1.5;

  /** One console in this many is a cardholder's, and the others are in shops. */
  private static final int HOLDER_EVERY = 5;

  /** How many erased cards wait to be issued again. */
  private static final int MAX_ERASED = 1000;

  private static final List<String> CARD_NAMES = List.of("佐藤", "Zoë", "Иван", "김", "José", "علي");
  private static final List<String> SHOP_NAMES = List.of("店", "Café", "Κάβα", "🍜", "Bäck");

  private static final Map<String, String> TILL =
      inOrder(
          "terms",
          "MATCH (s:Shop {id: $shop})-[:CLEARS_WITH]->(n:Network) RETURN s.open AS open, n.id AS network, n.fee AS fee",
          "latest",
          """
          MATCH (:Shop {id: $shop})<-[p:PAID]-(c:Card) \
          RETURN p.at AS at, p.sum AS sum, c.id AS card ORDER BY at DESC LIMIT 10\
          """,
          "takings",
          "MATCH (:Shop {id: $shop})<-[p:PAID]-(:Card) RETURN count(p) AS payments, sum(p.sum) AS total",
          "disputes",
          """
          MATCH (:Shop {id: $shop})<-[p:PAID {disputed: true}]-(c:Card)-[:ISSUED_BY]->(b:Bank) \
          RETURN p.at AS at, p.sum AS sum, c.id AS card, b.id AS bank ORDER BY at DESC LIMIT 20\
          """);

  /** What one in three consoles in a shop has besides. */
  private static final Map<String, String> OFFICE =
      inOrder(
          "regulars",
          """
          MATCH (:Shop {id: $shop})<-[p:PAID]-(c:Card) \
          RETURN c.id AS card, count(p) AS visits, sum(p.sum) AS total ORDER BY total DESC LIMIT 5\
          """,
          "blockedFans",
          "MATCH (:Shop {id: $shop})<-[:LIKES]-(c:Card {blocked: true}) RETURN count(c) AS cards");

  private static final Map<String, String> HOLDER =
      inOrder(
          "card",
          """
          MATCH (c:Card {id: $card})-[:ISSUED_BY]->(b:Bank) \
          RETURN c.points AS points, c.blocked AS blocked, b.id AS bank\
          """,
          "statement",
          """
          MATCH (:Card {id: $card})-[p:PAID]->(s:Shop) \
          RETURN p.at AS at, s.id AS shop, p.sum AS sum, p.disputed AS disputed ORDER BY at DESC\
          """,
          "spending",
          """
          MATCH (:Card {id: $card})-[p:PAID]->(s:Shop) \
          RETURN s.id AS shop, s.open AS open, sum(p.sum) AS total\
          """);

  private final WorkloadSize scale;
  private final int shops;
  private final int cards;

  public Payments(WorkloadSize scale) {
    this.scale = scale;
    shops = (int) Math.max(USUAL_SHOPS, scale.edges() / EDGES_PER_SHOP);
    cards = (int) ((scale.edges() - shops) / EDGES_PER_CARD);
  }

  @Override
  public Stream<Commit> graph() {
    return Changes.inOrder(
        List.of(
            inBatches(scale, "banks", BANKS, BANKS, (bank, _, out) -> out.add(put(bank(bank)))),
            inBatches(scale, "networks", NETWORKS, NETWORKS, Payments::addNetwork),
            inBatches(scale, "shops", shops, 500, (shop, _, out) -> addShop(shop, out)),
            inBatches(scale, "cards", cards, 50, this::addCardWithPayments)));
  }

  @Override
  public Stream<Group> groups() {
    return IntStream.range(0, scale.consoles())
        .mapToObj(console -> {
          Map<String, Member> members = new LinkedHashMap<>();
          int holders = console / HOLDER_EVERY;
          if (console % HOLDER_EVERY == HOLDER_EVERY - 1) {
            addAll(HOLDER, "card", card(holders % cards), members);
          } else {
            VertexId shop = shop((console - holders) % shops);
            addAll(TILL, "shop", shop, members);
            addAll(console % 3 == 0 ? OFFICE : Map.of(), "shop", shop, members);
          }
          return new Group(members, Tag.PLAIN);
        });
  }

  @Override
  public Stream<Step> commits() {
    Traffic traffic = new Traffic();
    return scale.traffic(
        _ -> Commit.of(add(network(0), "fee", 1)),
        position -> new Commit(List.of(), traffic.ordinary(position)));
  }

  /** What the commits so far have done that later ones must know. */
  private final class Traffic {
    private final SplittableRandom random = scale.random("traffic", 0);
    private final int watchedCards = Math.clamp(scale.consoles() / HOLDER_EVERY, 1, cards);

    /** How many payments each card has made since the graph was written. */
    private final int[] paid = new int[cards];

    private final Queue<Integer> erased = new ArrayDeque<>();
    private final BitSet isErased = new BitSet();

    List<Change> ordinary(long position) {
      int card;
      do {
        card = random.nextInt(random.nextInt(4) == 0 ? watchedCards : cards);
      } while (isErased.get(card));
      int draw = random.nextInt(10_000);
      if (draw < 8500) {
        return pay(card, position);
      }
      if (draw < 9000) {
        EdgeId payment = payment(card, paid[card] + random.nextInt(PAYMENTS_PER_CARD));
        var disputed = properties("disputed", random.nextBoolean());
        return List.of(new Change.Link(payment, new Update(disputed, Map.of(), false, true)));
      }
      if (draw < 9400) {
        return List.of(refund(card, paid[card] + random.nextInt(PAYMENTS_PER_CARD)));
      }
      if (draw < 9600) {
        return List.of(amend(card(card), "blocked", random.nextInt(4) == 0));
      }
      if (draw < 9700) {
        return List.of(amend(shop(random.nextInt(shops)), "open", random.nextInt(4) > 0));
      }
      return draw < 9999 ? eraseOrIssue(card) : reopen(random.nextInt(shops));
    }

    private List<Change> pay(int card, long position) {
      int oldest = paid[card]++;
      return List.of(
          refund(card, oldest),
          paying(card, oldest + PAYMENTS_PER_CARD, position, random),
          add(card(card), "points", 1));
    }

    /** Some cards come back in the same commit, and the others a few seconds later. */
    private List<Change> eraseOrIssue(int card) {
      List<Change> changes = new ArrayList<>();
      if (random.nextInt(3) == 0) {
        changes.add(new Change.Delete(card(card)));
        addCard(card, changes);
      } else if (erased.size() < Math.min(MAX_ERASED, cards / 20)) {
        changes.add(new Change.Delete(card(card)));
        erased.add(card);
        isErased.set(card);
      } else {
        int back = erased.remove();
        isErased.clear(back);
        addCard(back, changes);
      }
      return changes;
    }

    private List<Change> reopen(int shop) {
      List<Change> changes = new ArrayList<>(List.of(new Change.Delete(shop(shop))));
      addShop(shop, changes);
      return changes;
    }
  }

  private static void addNetwork(int network, SplittableRandom random, List<Change> out) {
    out.add(put(network(network), "fee", random.nextInt(100, 300)));
  }

  private static void addShop(int shop, List<Change> out) {
    out.add(put(shop(shop), "open", true));
    out.add(
        link(
            shop(shop), "CLEARS_WITH", network(shop % 4 == 3 ? 1 + shop / 4 % (NETWORKS - 1) : 0)));
  }

  private void addCard(int card, List<Change> out) {
    out.add(put(card(card), "points", 0, "blocked", false));
    // Half of all cards are from the first bank, a quarter from the second, and so on.
    out.add(link(card(card), "ISSUED_BY", bank(Integer.numberOfTrailingZeros(card + 1))));
    out.add(link(card(card), "LIKES", usualShop(card, 0)));
  }

  private void addCardWithPayments(int card, SplittableRandom random, List<Change> out) {
    addCard(card, out);
    for (int number = 0; number < PAYMENTS_PER_CARD; number++) {
      long at = (number - PAYMENTS_PER_CARD) * 50_000L + random.nextInt(50_000);
      out.add(paying(card, number, at, random));
    }
  }

  private Change paying(int card, int number, long at, SplittableRandom random) {
    var values = properties("sum", random.nextInt(1, 10_000), "at", at);
    return new Change.Link(payment(card, number), Update.setting(values));
  }

  private Change refund(int card, int number) {
    EdgeId edge = payment(card, number);
    return new Change.Unlink(new EdgePattern(edge.from(), edge.type(), edge.to(), edge.key()));
  }

  private EdgeId payment(int card, int number) {
    return new EdgeId(card(card), "PAID", usualShop(card, number % USUAL_SHOPS), "№" + number);
  }

  private VertexId usualShop(int card, int nth) {
    double uniform = scale.random("usual", (long) card * USUAL_SHOPS + nth).nextDouble();
    return shop((int) (shops * Math.pow(uniform, SHOP_SKEW)));
  }

  private static VertexId card(int number) {
    return new VertexId("Card", CARD_NAMES.get(number % CARD_NAMES.size()) + number);
  }

  private static VertexId shop(int number) {
    return new VertexId("Shop", SHOP_NAMES.get(number % SHOP_NAMES.size()) + number);
  }

  private static VertexId bank(int number) {
    return new VertexId("Bank", "銀行" + number);
  }

  private static VertexId network(int number) {
    return new VertexId("Network", "réseau" + number);
  }

  private static void addAll(
      Map<String, String> queries, String parameter, VertexId vertex, Map<String, Member> out) {
    queries.forEach(
        (name, query) -> out.put(name, new Member(query, properties(parameter, vertex.id()))));
  }

  private static Map<String, String> inOrder(String... namesAndQueries) {
    Map<String, String> queries = new LinkedHashMap<>();
    for (int i = 0; i < namesAndQueries.length; i += 2) {
      queries.put(namesAndQueries[i], namesAndQueries[i + 1]);
    }
    return queries;
  }
}
