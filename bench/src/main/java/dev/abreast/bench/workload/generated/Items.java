package dev.abreast.bench.workload.generated;

import static dev.abreast.bench.workload.Changes.add;
import static dev.abreast.bench.workload.Changes.label;
import static dev.abreast.bench.workload.Changes.put;

import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.model.Change;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes items. A facet is drawn afresh as it was drawn at first, so the graph keeps its shape, and
 * nothing has to be remembered.
 */
final class Items {
  static final int MAX_SCORE = 1_000_000;
  static final int FIELD_VALUES = 5;

  /** The side of the square map. */
  static final double SIDE = 100;

  /** About this many items have each code. */
  static final int ITEMS_PER_CODE = 10;

  static final double URGENT_SHARE = 0.1;

  private static final String URGENT = "Urgent";
  private static final int NEEDS_WITHIN = 20;

  private final WorkloadSize scale;
  private final Schema schema;

  /** The facets that every item has as properties. */
  private final List<Facet> properties = new ArrayList<>(Facet.SORTABLE);

  Items(WorkloadSize scale, Schema schema, Mix mix) {
    properties.add(Facet.PLACE);
    Stream.of(Facet.POSITION, Facet.DEADLINE).filter(mix::has).forEach(properties::add);
    this.scale = scale;
    this.schema = schema;
  }

  /**
   * @param sortedShare where the item stands in its file, from 0 to 1
   */
  void addVertex(int item, double sortedShare, SplittableRandom random, List<Change> out) {
    List<Object> values = new ArrayList<>();
    for (Facet facet : properties) {
      values.addAll(
          values(
              facet, item, facet == schema.sortedBy ? sortedShare : random.nextDouble(), random));
    }
    values.addAll(List.of("kind", schema.popularKind(random)));
    values.addAll(List.of("code", random.nextInt(1 + schema.items / ITEMS_PER_CODE)));
    values.addAll(field(random));
    values.addAll(field(random));
    out.add(put(id(item), values.toArray()));
    if (schema.hasFeatures && random.nextDouble() < URGENT_SHARE) {
      out.add(label(id(item), URGENT, true));
    }
  }

  void addEdges(int item, SplittableRandom random, List<Change> out) {
    out.add(schema.link(id(item), Relation.ON, schema.vertex(Label.BOARD, schema.boardOf(item))));
    addOwner(item, random, out);
    addTags(item, random, out);
    addNeed(item, random, out);
    out.add(schema.link(teammate(item, random), Relation.SEEN, id(item)));
    for (int slot = 0; slot < schema.actsPerItem; slot++) {
      out.add(act(item, slot, -random.nextInt(1_000_000), random));
    }
  }

  /** Adds the changes of the commit at this position in the traffic. */
  void rewrite(Facet facet, int item, long position, SplittableRandom random, List<Change> out) {
    VertexId id = id(item);
    switch (facet) {
      case SCORE, STATUS, AMOUNT, DUE, NAME, PLACE, FIELD, POSITION, DEADLINE ->
          out.add(put(id, values(facet, item, random.nextDouble(), random).toArray()));
      case URGENCY -> out.add(label(id, URGENT, random.nextDouble() < URGENT_SHARE));
      case ROAD -> out.add(schema.sites.rewrite(random));
      case OWNER -> {
        out.add(unlink(id, Relation.OWNER, null));
        addOwner(item, random, out);
      }
      case TAGS -> {
        out.add(unlink(id, Relation.TAGGED, null));
        addTags(item, random, out);
      }
      case NEEDS -> {
        out.add(unlink(id, Relation.NEEDS, null));
        addNeed(item, random, out);
      }
      case SEEN -> {
        out.add(unlink(null, Relation.SEEN, id));
        out.add(schema.link(teammate(item, random), Relation.SEEN, id));
      }
      case ACTS -> {
        int slot = random.nextInt(schema.actsPerItem);
        out.add(new Change.Unlink(schema.pattern(null, Relation.ACTED, id, "a" + slot)));
        out.add(act(item, slot, position, random));
      }
      case FOLLOWS -> refollow(schema.teammateOf(item, random), random, out);
      case LIFE -> {
        out.add(new Change.Delete(id));
        addVertex(item, random.nextDouble(), random, out);
        addEdges(item, random, out);
      }
    }
  }

  /** A write that no panel reads, to a vertex that many panels pass through. */
  Change noise(int item, SplittableRandom random) {
    return switch (random.nextInt(5)) {
      case 0 -> add(schema.vertex(Label.TAG, schema.popularTag(random)), "uses", 1);
      case 1 ->
          add(
              schema.vertex(Label.TENANT, schema.boardOf(item) / schema.boardsPerTenant),
              "calls",
              1);
      case 2 -> add(teammate(item, random), "clicks", 1);
      default -> add(id(item), "views", 1);
    };
  }

  VertexId id(int item) {
    return schema.vertex(Label.ITEM, item);
  }

  /** The names and values of a facet that is properties. {@code share} of all values are lower. */
  private List<Object> values(Facet facet, int item, double share, SplittableRandom random) {
    return switch (facet) {
      case SCORE -> List.of("score", (long) (share * MAX_SCORE));
      case STATUS -> List.of("status", status(share));
      case AMOUNT -> List.of("amount", schema.amount(share));
      case DUE -> List.of("due", schema.time(share));
      case NAME -> List.of("name", Schema.word(share, 8));
      case PLACE -> {
        SplittableRandom home = scale.random("home", item);
        yield List.of("x", near(home, random), "y", near(home, random));
      }
      case POSITION -> {
        SplittableRandom home = scale.random("home", item);
        yield List.of("at", schema.position(near(home, random) / SIDE, near(home, random) / SIDE));
      }
      case DEADLINE -> List.of("by", schema.deadline(share));
      case FIELD -> field(random);
      case OWNER, TAGS, NEEDS, SEEN, ACTS, FOLLOWS, LIFE, URGENCY, ROAD ->
          throw new IllegalArgumentException(facet + " is not a property");
    };
  }

  private String status(double share) {
    return share >= 1 - schema.openShare ? "open" : share >= 0.02 ? "done" : "held";
  }

  /** An item moves about its home, by as far as its neighbours are away. */
  private double near(SplittableRandom home, SplittableRandom random) {
    double step = SIDE / Math.sqrt(schema.items);
    return Math.rint((home.nextDouble(SIDE) + random.nextDouble(-step, step)) * 1e4) / 1e4;
  }

  private List<Object> field(SplittableRandom random) {
    return List.of("f" + random.nextInt(schema.fields), random.nextInt(FIELD_VALUES));
  }

  private void addOwner(int item, SplittableRandom random, List<Change> out) {
    out.add(schema.link(id(item), Relation.OWNER, teammate(item, random)));
  }

  private void addTags(int item, SplittableRandom random, List<Change> out) {
    Stream.generate(() -> schema.popularTag(random))
        .distinct()
        .limit(schema.tagsPerItem)
        .forEach(
            tag -> out.add(schema.link(id(item), Relation.TAGGED, schema.vertex(Label.TAG, tag))));
  }

  private void addNeed(int item, SplittableRandom random, List<Change> out) {
    int other = Math.floorMod(item - random.nextInt(1, NEEDS_WITHIN), schema.items);
    out.add(schema.link(id(item), Relation.NEEDS, id(other)));
  }

  private Change act(int item, int slot, long at, SplittableRandom random) {
    return schema.link(
        teammate(item, random),
        Relation.ACTED,
        id(item),
        "a" + slot,
        "at",
        at,
        "n",
        random.nextInt(1, 100));
  }

  private void refollow(int user, SplittableRandom random, List<Change> out) {
    int nth = random.nextInt(schema.follows);
    boolean toSecond = random.nextBoolean();
    VertexId follower = schema.vertex(Label.USER, user);
    VertexId old = schema.vertex(Label.USER, schema.followed(scale, user, nth, !toSecond));
    VertexId next = schema.vertex(Label.USER, schema.followed(scale, user, nth, toSecond));
    out.add(unlink(follower, Relation.FOLLOWS, old));
    out.add(schema.link(follower, Relation.FOLLOWS, next));
  }

  private Change unlink(@Nullable VertexId from, Relation relation, @Nullable VertexId to) {
    return new Change.Unlink(schema.pattern(from, relation, to, null));
  }

  private VertexId teammate(int item, SplittableRandom random) {
    return schema.vertex(Label.USER, schema.teammateOf(item, random));
  }
}
