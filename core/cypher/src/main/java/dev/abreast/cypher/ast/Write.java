package dev.abreast.cypher.ast;

import dev.abreast.cypher.WritingQuery;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A clause that changes the graph, once for each row. */
public sealed interface Write {
  /** Whether it may do more than delete and remove. */
  default boolean mayStore() {
    return switch (this) {
      case Delete _ -> false;
      case Assign assign -> !assign.assignments().stream().allMatch(Assignment::removes);
      case ForEach loop -> loop.body().stream().anyMatch(Write::mayStore);
      case Call call ->
          call.branches().stream()
              .flatMap(branch -> branch.writes().stream())
              .anyMatch(step -> step.write().mayStore());
      case Create _, Merge _ -> true;
    };
  }

  /** Makes each element in turn, and binds its variable. */
  record Create(List<Element> elements) implements Write {}

  /** Extends the row by each match of the pattern, or makes all of it if there is none. */
  record Merge(Clause.Match match, Create create, Assign onCreate, Assign onMatch)
      implements Write {}

  /** SET, or REMOVE, which sets null. */
  record Assign(List<Assignment> assignments) implements Write {}

  /**
   * Deletes the vertices, edges and paths of all rows, edges first.
   *
   * @param sight null if the caller sees every edge. A vertex with a hidden one is not deleted
   */
  record Delete(List<Expr> targets, boolean detach, @Nullable Sight sight) implements Write {}

  /** Makes all the writes of the body for one element of a list, and then for the next. */
  record ForEach(Clause.Unwind loop, List<Write> body) implements Write {
    /**
     * Whether its elements come from a pattern, which is then matched before any write, as that of
     * a MATCH is. A CASE that only tests one is a condition, and sees what earlier rows wrote.
     */
    public boolean listsMatches() {
      return listsMatches(loop.list());
    }

    private static boolean listsMatches(Expr list) {
      return switch (list) {
        case Expr.Collect _ -> true;
        case Expr.Case choice ->
            listsMatches(choice.otherwise())
                || choice.branches().stream().anyMatch(branch -> listsMatches(branch.result()));
        default -> list.children().stream().anyMatch(part -> listsMatches(part));
      };
    }
  }

  /**
   * A CALL that writes, or a UNION that does. It runs each branch for one row, and then for the
   * next.
   *
   * @param columns extend the row by each row of each branch, by position. With none, each row goes
   *     on once
   * @param optional whether a row for which the branches yield nothing stays, with null columns
   */
  record Call(List<Routine> branches, List<Expr.Variable> columns, boolean optional)
      implements Write {}

  /**
   * The clauses and the writes of a subquery.
   *
   * @param reads its imports are all the outer variables in its scope
   */
  record Routine(Block reads, List<WritingQuery.Step> writes) {}

  /** A test that the caller may see an edge and its far end. One that fails hides them. */
  record Sight(Expr.Variable edge, Expr.Variable end, Expr test) {}

  /** A new part of a pattern. */
  sealed interface Element {
    Expr.Variable variable();

    /** A map. */
    Expr properties();
  }

  record NewVertex(Expr.Variable variable, String label, List<String> otherLabels, Expr properties)
      implements Element {}

  record NewEdge(
      Expr.Variable variable, Expr.Variable from, String type, Expr.Variable to, Expr properties)
      implements Element {}

  /**
   * Writes to a vertex or an edge. A null subject is skipped.
   *
   * @param name the property; or null if the value is a map of them
   * @param replaces whether all other properties go
   * @param labels to add (true) or remove (false). If there are any, it writes no property
   */
  record Assignment(
      Expr subject,
      @Nullable Expr name,
      Expr value,
      boolean replaces,
      Map<String, Boolean> labels) {
    public Assignment(Expr subject, @Nullable Expr name, Expr value, boolean replaces) {
      this(subject, name, value, replaces, Map.of());
    }

    boolean removes() {
      return value.equals(new Expr.Literal(null)) && !labels.containsValue(true);
    }
  }
}
