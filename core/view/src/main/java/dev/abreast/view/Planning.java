package dev.abreast.view;

import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.plan.GraphEstimates;
import dev.abreast.view.plan.Plans;
import dev.abreast.view.plan.Plans.Planned;
import dev.abreast.view.plan.QueryText;
import dev.abreast.view.plan.SchemaBasis;
import dev.abreast.view.plan.Sharing;
import dev.abreast.view.plan.Statistics;
import dev.abreast.view.rewrite.HiddenKeys;
import dev.abreast.view.rewrite.Rewriter;
import dev.abreast.view.rewrite.Rewritten;
import dev.abreast.view.rewrite.Rule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The plans of one shape, for the graph as it was when they were made. Any thread may use it. */
final class Planning {
  final Shape shape;

  /** The query that {@link #sharing} was planned from. */
  private final Rewritten query;

  /** It computes everything itself. */
  final Planned alone;

  /** It starts from the shared part, if there is one. */
  final Planned sharing;

  private final @Nullable Sharing cut;

  /** The same for a plan and all that were made from it. */
  final PlanVariants variants;

  final boolean hasWrittenPermission;

  volatile Statistics.Basis basis;

  private final SchemaBasis labels;

  /** The last state of a graph's labels that {@link #labels} was found to hold for. */
  private volatile @Nullable Checked checked;

  private volatile @Nullable List<Name> hiddenKeys;

  private record Checked(OtherLabels inUse, long version) {}

  /** Set once the views that run it should start over with a newer plan. */
  volatile boolean isOutdated;

  /** Whether {@link PlannedShapes} has room for it, even if no view runs it. */
  volatile boolean isRecent;

  Planning(
      Shape shape,
      Rewritten query,
      Planned alone,
      Planned sharing,
      @Nullable Sharing cut,
      Statistics statistics,
      PlanVariants variants) {
    this.shape = shape;
    this.query = query;
    this.variants = variants;
    this.alone = alone;
    this.sharing = sharing;
    this.cut = cut;
    this.hasWrittenPermission = statistics.hasMetWrittenPermission();
    this.basis = statistics.basis();
    this.labels = statistics.labels();
  }

  /** Whether it looks for labels everywhere that this graph has them. */
  @SuppressWarnings("ReferenceEquality") // Each graph has one instance.
  boolean isRightFor(Snapshot graph) {
    OtherLabels inUse = graph.otherLabelsInUse();
    long version = graph.schemaVersion();
    Checked last = checked;
    if (last != null && last.inUse == inUse && last.version == version) {
      return true;
    }
    boolean holds = labels.holds(graph);
    checked = holds ? new Checked(inUse, version) : null;
    return holds;
  }

  /** The aspects of the properties that the query only sorts by. */
  long hiddenKeyMask(Snapshot graph) {
    List<Name> names = hiddenKeys;
    if (names == null) {
      names =
          HiddenKeys.propertiesOf(query.tree(), shape.orderingColumns).stream()
              .map(Name::of)
              .toList();
      hiddenKeys = names;
    }
    long mask = 0;
    for (Name name : names) {
      mask |= graph.mask(name);
    }
    return mask;
  }

  /** For people. A shared part has plans of its own, so it is planned here only to be shown. */
  String explain(Rewriter rewriter, Statistics statistics) {
    String whole = rewriting(query);
    if (cut == null) {
      return whole + sharing.explanation();
    }
    Rewritten part =
        rewriter.tune(
            query.piece(cut.partFrom(null), cut.partParameters()), new GraphEstimates(statistics));
    String heading =
        cut.vertex() == null
            ? "shared by every view that begins this way:\n"
            : "shared by every view that comes to the same " + cut.vertex().name() + ":\n";
    return whole
        + heading
        + (rewriting(part) + Plans.ofPart(part, cut.orderingColumns(), statistics).explanation())
            .indent(2)
        + sharing.explanation();
  }

  private static String rewriting(Rewritten query) {
    return query.rules().isEmpty() ? "" : "rewritten as:\n" + QueryText.of(query.tree()).indent(2);
  }

  /** The rules that have changed the query. */
  List<Rule> rules() {
    return query.rules();
  }

  long bytes() {
    return alone.plan().bytes() + (sharing.equals(alone) ? 0 : sharing.plan().bytes());
  }
}
