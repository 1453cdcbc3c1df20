package dev.abreast.view;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Query;
import dev.abreast.cypher.ast.Block;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Member;
import dev.abreast.view.operator.Pipeline;
import dev.abreast.view.operator.Plan;
import dev.abreast.view.operator.Tuning;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Makes views of queries, with one plan for each shape. Any thread may call it. */
public final class Planner {
  /** Past this many shapes all are forgotten. Views keep theirs, so that costs only planning. */
  private static final int MAX_SHAPES = 1024;

  /** The same past this much text, since a long query's tree and plans take megabytes. */
  private static final int MAX_TEXT_CHARS = 1 << 20;

  private final ViewLimits limits;
  private final Tuning tuning;
  private final PlannedShapes planned;
  private final Map<Block, Shape> shapes = new ConcurrentHashMap<>();

  /** The parser gives the same tree again for a recent text, which spares hashing all of it. */
  private final Map<Instance, Shape> shapesByInstance = new ConcurrentHashMap<>();

  private final AtomicLong textChars = new AtomicLong();

  private record Instance(Block tree) {
    @Override
    @SuppressWarnings("ReferenceEquality") // That is the point.
    public boolean equals(@Nullable Object other) {
      return other instanceof Instance that && tree == that.tree;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(tree);
    }
  }

  public Planner(ViewLimits limits) {
    this(limits, Tuning.DEFAULT);
  }

  Planner(ViewLimits limits, Tuning tuning) {
    this.limits = limits;
    this.tuning = tuning;
    planned = new PlannedShapes(limits.memoryBytes() / 4);
  }

  /**
   * Names the view that serves a member.
   *
   * @throws AbreastException {@code bad_query}, {@code unsupported} or {@code too_large}
   */
  public ViewKey key(Member member) {
    Query query = Cypher.parse(member.query());
    return new ShapeKey(
        shapeOf(query.shape(), member.query().length()),
        query.columns(),
        query.arguments(member.params()).toArray());
  }

  /** A view to be kept up to date. The snapshot gives statistics, and isn't kept. */
  public View watch(ViewKey key, Snapshot statistics, Watches watches) {
    return view((ShapeKey) key, plans(key, statistics).sharing().plan(), watches);
  }

  /** A view to be advanced once. It watches nothing, keeps no state, and needs no parts. */
  public View read(ViewKey key, Snapshot statistics) {
    return view((ShapeKey) key, plans(key, statistics).alone().plan(), null);
  }

  /** The plan for people to read: its steps, what each watches, and what is shared. */
  public String explain(ViewKey key, Snapshot statistics) {
    StringBuilder text = new StringBuilder();
    for (ViewKey part : key.parts()) {
      text.append("shared by every view that begins this way:\n");
      text.append(plans(part, statistics).alone().explanation().indent(2));
    }
    text.append(plans(key, statistics).sharing().explanation());
    @Nullable Object[] arguments = ((ShapeKey) key).arguments;
    for (int i = 0; i < arguments.length; i++) {
      Object shown = arguments[i] instanceof String string ? "\"" + string + "\"" : arguments[i];
      text.append('$').append(i).append(" = ").append(shown).append('\n');
    }
    return text.toString();
  }

  private Shape shapeOf(Block tree, int chars) {
    Shape shape = shapesByInstance.get(new Instance(tree));
    if (shape == null) {
      if (textChars.addAndGet(chars) > MAX_TEXT_CHARS || shapes.size() >= MAX_SHAPES) {
        textChars.set(chars);
        shapes.clear();
        shapesByInstance.clear();
      } else if (shapesByInstance.size() >= MAX_SHAPES) {
        shapesByInstance.clear();
      }
      shape = shapes.computeIfAbsent(tree, _ -> new Shape(tree, false));
      shapesByInstance.put(new Instance(tree), shape);
    }
    return shape;
  }

  private Shape.Planning plans(ViewKey key, Snapshot statistics) {
    return ((ShapeKey) key).shape.plans(statistics, limits.rows(), planned);
  }

  private View view(ShapeKey key, Plan plan, @Nullable Watches watches) {
    Pipeline pipeline = new Pipeline(plan, key.arguments, limits, tuning, watches);
    return new PlannedView(key, pipeline, plan, key.isPart() ? Integer.MAX_VALUE : limits.rows());
  }
}
