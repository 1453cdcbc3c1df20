package dev.abreast.bench.workload;

import static dev.abreast.bench.workload.Changes.inBatches;
import static dev.abreast.bench.workload.Changes.link;
import static dev.abreast.bench.workload.Changes.properties;
import static dev.abreast.bench.workload.Changes.put;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A chain of shops, in which every panel is an aggregate. The graph is a window of recent sales:
 * each new one expires the oldest, so sums, extremes and distinct counts all retract. Products sell
 * by Zipf's law. A hot commit moves the best seller to another category.
 */
public final class Retail implements Workload {
  private static final int EDGES_PER_SALE = 3;
  private static final int SALES_PER_STORE = 300;
  private static final int STORES_PER_AREA = 3;
  private static final int CATEGORIES = 12;
  private static final int MAX_PRODUCTS = 5000;

  private static final String BY_CATEGORY =
      """
      MATCH (:Store {id: $store})<-[:AT]-(s:Sale)-[:OF]->(p:Product) \
      RETURN p.category AS category, count(*) AS sales, sum(s.amount) AS revenue, \
      avg(s.amount) AS mean ORDER BY revenue DESC\
      """;
  private static final String BEST_SELLERS =
      """
      MATCH (:Store {id: $store})<-[:AT]-(s:Sale)-[:OF]->(p:Product) \
      RETURN p.name AS product, sum(s.units) AS units ORDER BY units DESC LIMIT 5\
      """;
  private static final String TILL =
      """
      MATCH (:Store {id: $store})<-[:AT]-(s:Sale)-[:TO]->(c:Customer) \
      RETURN count(DISTINCT c) AS customers, min(s.amount) AS least, max(s.amount) AS most\
      """;
  private static final String REGULARS =
      """
      MATCH (:Store {id: $store})<-[:AT]-(s:Sale)-[:TO]->(c:Customer) \
      WITH c, count(*) AS visits WHERE visits > 1 \
      RETURN visits, count(*) AS customers ORDER BY visits\
      """;
  private static final String LEAGUE =
      """
      MATCH (t:Store {area: $area})<-[:AT]-(s:Sale) \
      RETURN t.id AS store, sum(s.amount) AS revenue ORDER BY revenue DESC\
      """;

  /** One aggregate over the whole chain, which each console filters by its own threshold. */
  private static final String TOP_STORES =
      """
      MATCH (t:Store)<-[:AT]-(s:Sale) WITH t, count(*) AS sales WHERE sales > $least \
      RETURN count(*) > 0 AS anyStoreAbove\
      """;

  private final WorkloadSize scale;
  private final int sales;
  private final int stores;
  private final int products;
  private final int customers;
  private final Zipf demand;

  public Retail(WorkloadSize scale) {
    this.scale = scale;
    sales = (int) (scale.edges() / EDGES_PER_SALE);
    stores = Math.ceilDiv(sales, SALES_PER_STORE);
    products = Math.min(MAX_PRODUCTS, sales / 10);
    customers = sales / 3;
    demand = new Zipf(products);
  }

  @Override
  public Stream<Commit> graph() {
    return Changes.inOrder(
        List.of(
            inBatches(
                scale,
                "stores",
                stores,
                2000,
                (n, _, out) -> out.add(put(vertex("Store", n), "area", n / STORES_PER_AREA))),
            inBatches(
                scale,
                "products",
                products,
                2000,
                (n, _, out) ->
                    out.add(
                        put(vertex("Product", n), "name", "Item " + n, "category", category(n)))),
            inBatches(
                scale,
                "customers",
                customers,
                2000,
                (n, _, out) -> out.add(put(vertex("Customer", n)))),
            inBatches(scale, "sales", sales, 500, this::addSale)));
  }

  @Override
  public Stream<Group> groups() {
    return IntStream.range(0, scale.consoles())
        .mapToObj(console -> {
          int store = console % stores;
          Map<String, Member> members = new LinkedHashMap<>();
          members.put("byCategory", new Member(BY_CATEGORY, properties("store", store)));
          members.put("bestSellers", new Member(BEST_SELLERS, properties("store", store)));
          members.put("till", new Member(TILL, properties("store", store)));
          members.put("regulars", new Member(REGULARS, properties("store", store)));
          members.put("league", new Member(LEAGUE, properties("area", store / STORES_PER_AREA)));
          members.put(
              "topStores", new Member(TOP_STORES, properties("least", SALES_PER_STORE + console)));
          return new Group(members, Tag.PLAIN);
        });
  }

  @Override
  public Stream<Step> commits() {
    SplittableRandom random = scale.random("traffic", 0);
    return LongStream.range(0, Long.MAX_VALUE)
        .mapToObj(position -> {
          List<Change> changes = new ArrayList<>();
          changes.add(new Change.Delete(vertex("Sale", position)));
          addSale(sales + position, random, changes);
          boolean hot = scale.isHot(position);
          if (hot) {
            changes.add(put(vertex("Product", demand.keyAt(0)), "category", "offer " + position));
          }
          return new Step(new Commit(List.of(), changes), hot);
        });
  }

  private void addSale(long number, SplittableRandom random, List<Change> out) {
    VertexId sale = vertex("Sale", number);
    int store = random.nextInt(stores);
    int product = demand.next(random);
    int units = random.nextInt(1, 6);
    long localCustomer = (long) store * customers / stores + random.nextInt(SALES_PER_STORE);
    out.add(put(sale, "units", units, "amount", units * (99 + product * 37 % 5000) / 100.0));
    out.add(link(sale, "AT", vertex("Store", store)));
    out.add(link(sale, "OF", vertex("Product", product)));
    out.add(link(sale, "TO", vertex("Customer", localCustomer % customers)));
  }

  private static String category(int product) {
    return "aisle " + product % CATEGORIES;
  }

  private static VertexId vertex(String label, long number) {
    return new VertexId(label, number);
  }
}
