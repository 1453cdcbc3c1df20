package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.view.rewrite.Rewritten;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds what else a query can share once it has taken a part, as one does that works out a total
 * and then goes through the same hubs again for each group.
 *
 * <p>Each split is found by itself. Two go together if the query has a point after which the first
 * changes nothing, and before which the second changes nothing.
 */
public final class LaterParts {
  /** A new view takes one more advance for each, since it comes to their parts in turn. */
  private static final int MOST = 2;

  private LaterParts() {}

  /** Whether a query matches anything more after a split. */
  public static boolean mayFollow(Sharing first) {
    return givesAllRows(first)
        && (Syntax.within(first.rest()).anyMatch(Expr.Subquery.class::isInstance)
            || first.rest().clauses().stream()
                .anyMatch(each -> each instanceof Clause.Match || each instanceof Clause.Apply));
  }

  /** The {@linkplain Sharing#before first clauses} of each start from the part before it. */
  public static List<Sharing> after(Sharing first, Rewritten query, Statistics statistics) {
    List<Sharing> later = new ArrayList<>();
    Block tree = query.tree();
    Set<Variable> madeUp = madeUpBy(first, tree);
    for (Sharing split : KeyedSplit.forAnyRows(query, statistics)) {
      Sharing next = following(later.isEmpty() ? first : later.getLast(), split, tree);
      if (next != null
          && later.size() < MOST
          && Collections.disjoint(madeUp, madeUpBy(split, tree))) {
        madeUp.addAll(madeUpBy(split, tree));
        later.add(next);
      }
    }
    return List.copyOf(later);
  }

  /**
   * The variables that a split adds to a view's own rows. Each split chooses them by itself, and a
   * plan must bind none twice.
   */
  private static Set<Variable> madeUpBy(Sharing split, Block query) {
    Set<Variable> own = Syntax.variables(Syntax.within(split.ownClauses(List.of())));
    own.addAll(split.part().columns());
    own.removeAll(Syntax.variables(Syntax.within(query)));
    return own;
  }

  private static @Nullable Sharing following(Sharing earlier, Sharing next, Block query) {
    List<Clause> all = query.clauses();
    List<Clause> head = next.before();
    int point = 0;
    while (point < Math.min(head.size(), all.size()) && head.get(point).equals(all.get(point))) {
      point++;
    }
    Block end = from(point, query);
    int kept = earlier.rest().clauses().size() - end.clauses().size();
    if (!givesAllRows(earlier) || kept < 0 || !from(kept, earlier.rest()).equals(end)) {
      return null;
    }
    List<Clause> added = head.subList(point, head.size());
    // The earlier split keeps only the variables that the query itself goes on to read.
    Set<Variable> gone = Syntax.variables(Syntax.within(all.subList(0, point)));
    gone.removeAll(Syntax.variables(Syntax.within(end)));
    if (gone.contains(next.vertex())
        || Syntax.within(added).anyMatch(gone::contains)
        || Syntax.within(next.rest()).anyMatch(gone::contains)) {
      return null;
    }
    List<Clause> between = new ArrayList<>(earlier.rest().clauses().subList(0, kept));
    between.addAll(added);
    return new Sharing(between, next.vertex(), next.part(), next.rest(), next.properties(), null);
  }

  /** If not, it counts on what the rest of the query does with them. */
  private static boolean givesAllRows(Sharing split) {
    return split.ranking() == null && split.leaders() == null && split.orderingColumns() == 0;
  }

  private static Block from(int start, Block block) {
    List<Clause> clauses = block.clauses();
    return new Block(
        List.of(), clauses.subList(start, clauses.size()), block.columns(), block.order());
  }
}
