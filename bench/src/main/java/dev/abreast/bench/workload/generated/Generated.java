package dev.abreast.bench.workload.generated;

import static dev.abreast.bench.workload.Changes.add;
import static dev.abreast.bench.workload.Changes.inBatches;
import static dev.abreast.bench.workload.Changes.put;
import static java.util.stream.Collectors.joining;

import dev.abreast.bench.workload.Changes;
import dev.abreast.bench.workload.Workload;
import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.bench.workload.generated.Mix.Shown;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The workload that a seed draws. A hot commit changes the notice of three consoles in five. */
public final class Generated implements Workload {
  private final WorkloadSize scale;
  private final Schema schema;
  private final Items items;
  private final List<Shown> shown = new ArrayList<>();
  private final Mix mix;

  public Generated(WorkloadSize scale) {
    this.scale = scale;
    schema = new Schema(scale);
    Panels.fixed(scale, schema).forEach(panel -> shown.add(new Shown(panel, 1)));
    SplittableRandom random = scale.random("choice", 0);
    List<Panel> left = new ArrayList<>(Panels.optional(scale, schema));
    for (int count = random.nextInt(4, 10); count > 0; count--) {
      Panel panel = left.remove(random.nextInt(left.size()));
      shown.add(new Shown(panel, random.nextBoolean() ? 1 : random.nextDouble(0.1, 0.6)));
    }
    for (Panel panel : Panels.places(scale, schema)) {
      if (random.nextInt(5) == 0) {
        shown.add(new Shown(panel, random.nextDouble(0.1, 1)));
      }
    }
    if (schema.hasFeatures) {
      for (List<Panel> feature : FeaturePanels.byFeature(scale, schema)) {
        shown.add(new Shown(Schema.any(random, feature), random.nextDouble(0.1, 1)));
      }
    }
    mix = new Mix(scale, schema, shown);
    items = new Items(scale, schema, mix);
  }

  /** What was drawn, in lines for the user. */
  public List<String> describe() {
    return List.of(
        "The graph has " + schema + ".",
        "Consoles have "
            + shown.stream()
                .map(each -> "%s (%.0f%%)".formatted(each.panel().name(), 100 * each.share()))
                .collect(joining(", "))
            + ".",
        mix + ".");
  }

  @Override
  public Stream<Commit> graph() {
    return Changes.inOrder(
        List.of(
            vertices(Label.REGION, Schema.REGIONS),
            vertices(Label.TENANT, schema.tenants),
            vertices(Label.TAG, schema.tags),
            vertices(Label.USER, schema.users),
            inBatches(scale, "boards", schema.boards, 500, (board, _, out) -> addBoard(board, out)),
            inBatches(scale, "sites", schema.sites.count(), 200, schema.sites::add),
            inBatches(scale, "ties", schema.users, 50, this::addTies),
            inBatches(
                scale,
                "items",
                schema.items,
                500,
                (line, random, out) ->
                    items.addVertex(itemAt(line), (double) line / schema.items, random, out)),
            inBatches(
                scale,
                "edges",
                schema.items,
                100,
                (line, random, out) -> items.addEdges(itemAt(line), random, out))));
  }

  @Override
  public Stream<Group> groups() {
    return IntStream.range(0, scale.consoles())
        .mapToObj(console -> {
          SplittableRandom random = scale.random("console", console);
          Map<String, Member> members = new LinkedHashMap<>();
          for (Shown each : shown) {
            Panel panel = each.panel();
            if (random.nextDouble() < each.share()) {
              var parameters = panel.parameters().of(console % schema.users, random);
              members.put(panel.name(), new Member(panel.query(), parameters));
            }
          }
          return new Group(members, Tag.PLAIN);
        });
  }

  @Override
  public Stream<Step> commits() {
    SplittableRandom random = scale.random("traffic", 0);
    return scale.traffic(
        _ -> Commit.of(add(schema.vertex(Label.REGION, 0), "notice", 1)),
        position -> ordinary(position, random));
  }

  private Commit ordinary(long position, SplittableRandom random) {
    int item = Schema.skewed(random, mix.watchedItems, mix.skew);
    List<Change> changes = new ArrayList<>();
    if (random.nextDouble() < mix.effectiveShare) {
      items.rewrite(mix.nextFacet(random), item, position, random, changes);
      if (random.nextDouble() < mix.countedShare) {
        changes.add(add(schema.vertex(Label.BOARD, schema.boardOf(item)), "changes", 1));
      }
    }
    if (changes.isEmpty() || random.nextInt(3) == 0) {
      changes.add(items.noise(item, random));
    }
    boolean isGuarded = random.nextDouble() < mix.guardedShare;
    return new Commit(
        isGuarded ? List.of(new Guard.Exists(items.id(item), Map.of())) : List.of(), changes);
  }

  private int itemAt(int line) {
    return schema.isClustered ? line : Schema.scatter(line, schema.items);
  }

  private Stream<Commit> vertices(Label label, int count) {
    return inBatches(
        scale,
        label.text,
        count,
        1000,
        (number, random, out) ->
            out.add(
                put(schema.vertex(label, number), "name", Schema.word(random.nextDouble(), 6))));
  }

  private void addBoard(int number, List<Change> out) {
    VertexId board = schema.vertex(Label.BOARD, number);
    out.add(put(board, "changes", 0));
    out.add(
        schema.link(
            board, Relation.OF, schema.vertex(Label.TENANT, number / schema.boardsPerTenant)));
  }

  private void addTies(int number, SplittableRandom random, List<Change> out) {
    VertexId user = schema.vertex(Label.USER, number);
    out.add(
        schema.link(
            user, Relation.MEMBER, schema.vertex(Label.TENANT, schema.tenantOfUser(number))));
    out.add(
        schema.link(user, Relation.BASED, schema.vertex(Label.REGION, Schema.regionOf(number))));
    for (int nth = 0; nth < schema.follows; nth++) {
      int other = schema.followed(scale, number, nth, random.nextBoolean());
      out.add(schema.link(user, Relation.FOLLOWS, schema.vertex(Label.USER, other)));
    }
    Stream.generate(() -> schema.popularTag(random))
        .distinct()
        .limit(Schema.WATCHED_TAGS)
        .forEach(
            tag -> out.add(schema.link(user, Relation.WATCHES, schema.vertex(Label.TAG, tag))));
  }
}
