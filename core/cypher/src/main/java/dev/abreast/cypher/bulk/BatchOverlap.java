package dev.abreast.cypher.bulk;

import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.bulk.Footprint.Access;
import dev.abreast.cypher.bulk.Footprint.Action;
import dev.abreast.cypher.bulk.Footprint.Role;
import dev.abreast.cypher.bulk.Footprint.Section;
import dev.abreast.cypher.syntax.Literals;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds where one row of a {@link BulkStatement} may write what another reads or writes. One commit
 * takes all rows through each clause in turn, and batches take some rows through all clauses. The
 * two give the same graph if no such pair of accesses changes places.
 *
 * <p>Each search takes a test of whether a question's answer is known to be yes, and describes what
 * it finds for a message.
 */
final class BatchOverlap {
  private final Footprint footprint;
  private final RepeatedDeletes repeats;
  private final Variable leader;
  private final @Nullable String shownName;
  private boolean hasOneRowEach = true;

  /**
   * Reads a checked statement.
   *
   * @param leaderName that of the leading vertex, and of no other variable
   * @param shownName what the user calls that vertex
   * @param markName that of the element of the FOREACH that ends each {@link Section}
   */
  BatchOverlap(
      WritingQuery marked, String leaderName, @Nullable String shownName, String markName) {
    this.shownName = shownName;
    footprint = new Footprint(marked.reads());
    List<Clause> clauses = marked.reads().shape().clauses();
    leader =
        (Variable)
            Parts.of(clauses)
                .filter(part -> part instanceof Variable each && each.name().equals(leaderName))
                .findFirst()
                .orElseThrow();
    List<WritingQuery.Step> steps = new ArrayList<>();
    Iterator<Section> sections = List.of(Section.OUTER, Section.BODY).iterator();
    int done = 0;
    for (WritingQuery.Step step : marked.writes()) {
      for (; done < step.position(); done++) {
        footprint.add(clauses.get(done));
        hasOneRowEach &= !sections.hasNext() || addsNoRow(clauses.get(done));
      }
      if (step.write() instanceof Write.ForEach(var loop, _)
          && loop.element().name().equals(markName)) {
        footprint.begin(sections.next());
      } else {
        footprint.add(step.write());
        steps.add(step);
        hasOneRowEach &= !sections.hasNext() || !(step.write() instanceof Write.Merge);
      }
    }
    repeats = new RepeatedDeletes(clauses, steps);
  }

  private boolean addsNoRow(Clause clause) {
    return clause instanceof Clause.Filter
        || clause instanceof Clause.Let
        || (clause instanceof Clause.Match match
            && match.hops().isEmpty()
            && match.nodes().stream().allMatch(node -> node.variable().equals(leader)));
  }

  /** Whether the text shows that at most one row for each leading vertex comes to the body. */
  boolean hasOneRowEach() {
    return hasOneRowEach;
  }

  /**
   * Whether a vertex besides the leading one would change again in a second row. That is so if it
   * gets a value from its own properties, or a new edge that doesn't end at the leading vertex.
   */
  boolean accumulatesIn(String name) {
    Predicate<Variable> isIt = each -> !each.equals(leader) && each.name().equals(name);
    return footprint.accesses.stream()
        .anyMatch(write ->
            switch (write.action()) {
              case WRITE_PROPERTY -> isIt.test(write.element()) && isRead(write);
              case CREATE -> {
                Set<Variable> ends = footprint.facts.ends(Set.of(write.element()));
                yield !ends.contains(leader) && ends.stream().anyMatch(isIt);
              }
              default -> false;
            });
  }

  private boolean isRead(Access write) {
    return footprint.accesses.stream()
        .anyMatch(read ->
            read.action() == Action.READ_PROPERTY
                && read.element().equals(write.element())
                && mayShareName(read, write));
  }

  /** What one leading vertex may write, and the first MATCH clauses read for another. */
  Optional<String> withMatch(Predicate<Question> holds) {
    return find(leader, false, holds, (_, other) -> other.section() == Section.MATCH);
  }

  /**
   * What one may write, and a different clause use for another. A body's rows run in turn anyway.
   */
  Optional<String> betweenClauses(Predicate<Question> holds) {
    return find(
        leader,
        true,
        holds,
        (write, other) -> write.phase() != other.phase() && !areInBody(write, other));
  }

  /** What one may write, and the same clause use for another, so that their order matters. */
  Optional<String> withinClause(Predicate<Question> holds) {
    return find(
        leader,
        true,
        holds,
        (write, other) -> write.phase() == other.phase() && !areInBody(write, other));
  }

  /** What any row of the body may write, and a different clause of it use for any other row. */
  Optional<String> withinBody(Predicate<Question> holds) {
    return find(
        null,
        true,
        holds,
        (write, other) -> write.phase() != other.phase() && areInBody(write, other));
  }

  private static boolean areInBody(Access one, Access other) {
    return one.section() == Section.BODY && other.section() == Section.BODY;
  }

  private Optional<String> find(
      @Nullable Variable differing,
      boolean asksAboutEdges,
      Predicate<Question> holds,
      BiPredicate<Access, Access> matters) {
    var byText = new Sharing(footprint.facts, differing, false, _ -> false);
    var byGraph = new Sharing(footprint.facts, differing, asksAboutEdges, holds);
    var numbers =
        new KeyNumbers(footprint, new Sharing(footprint.facts, null, false, holds), leader, holds);
    return footprint.accesses.stream()
        .filter(write -> write.action().writes)
        .filter(write ->
            footprint.accesses.stream()
                .anyMatch(other ->
                    matters.test(write, other)
                        && meet(write, other, byText)
                        && !commute(write, other, numbers)
                        && meet(write, other, byGraph)))
        .findFirst()
        .map(write ->
            write.routine() == null || commute(write, write, numbers)
                ? describe(write)
                : describe(write)
                    + ", whose key may be a number in two forms such as 71 and 71.0,");
  }

  private boolean commute(Access write, Access other, KeyNumbers numbers) {
    return write.routine() != null
        && write.routine().equals(other.routine())
        && footprint.sought.getOrDefault(write.routine(), Map.of()).values().stream()
            .allMatch(numbers::areOfOneType);
  }

  private boolean meet(Access write, Access other, Sharing sharing) {
    Variable written = write.element();
    Variable used = other.element();
    Action use = other.action();
    if (repeats.isHarmless(written, used)
        || alwaysPrecedes(write, other)
        || alwaysPrecedes(other, write)
        || leavesKey(write, other)
        || ((usesOwnNew(write) || usesOwnNew(other)) && !mayFindNew(sharing))
        || (deletes(write.action()) && deletes(use))) {
      return false;
    }
    return switch (write.action()) {
      case CREATE ->
          use == Action.REQUIRE_NO_EDGE
              ? sharing.mayTouch(written, used)
              : use == Action.FIND && sharing.mayFind(used, written);
      case DELETE ->
          use == Action.REQUIRE_NO_EDGE
              ? !repeats.strips(written, used) && sharing.mayTouch(written, used)
              : sharing.mayShare(written, used);
      case DETACH ->
          use == Action.REQUIRE_NO_EDGE
              || footprint.facts.ends(Set.of(used)).stream()
                  .anyMatch(
                      end -> !repeats.isHarmless(written, end) && sharing.mayShare(end, written));
      case WRITE_LABEL ->
          (use == Action.READ_LABEL || use == Action.WRITE_LABEL)
              && mayShareName(write, other)
              && sharing.mayShare(written, used);
      case WRITE_PROPERTY ->
          (use == Action.READ_PROPERTY || use == Action.WRITE_PROPERTY)
              && mayShareName(write, other)
              && sharing.mayShare(written, used);
      case FIND, USE, READ_LABEL, READ_PROPERTY, REQUIRE_NO_EDGE -> false;
    };
  }

  private boolean usesOwnNew(Access access) {
    return access.action() != Action.CREATE && footprint.facts.isAlwaysNew(access.element());
  }

  /**
   * Another row must find a new element, or an edge that leads to it, before anything else that is
   * done to it can matter. A MERGE of such an edge finds only those at its own row's ends.
   */
  private boolean mayFindNew(Sharing sharing) {
    ElementFacts facts = footprint.facts;
    return footprint.accesses.stream()
        .filter(each -> each.action() == Action.CREATE)
        .map(Access::element)
        .filter(created ->
            facts.isAlwaysNew(created)
                || facts.ends(Set.of(created)).stream().anyMatch(facts::isAlwaysNew))
        .anyMatch(created ->
            footprint.accesses.stream()
                .filter(each -> each.action() == Action.FIND && !usesOwnNew(each))
                .filter(find -> !find.element().equals(created))
                .anyMatch(find -> sharing.mayFind(find.element(), created)));
  }

  /** No row has a merged element until ON CREATE is done with it. */
  private static boolean alwaysPrecedes(Access one, Access other) {
    return one.role() == Role.AT_BIRTH
        && one.element().equals(other.element())
        && one.phase() < other.phase();
  }

  /** A MERGE finds the same elements after a key is set to the value that it has. */
  private boolean leavesKey(Access write, Access other) {
    return write.role() == Role.RESTATES_KEY
        && other.role() == Role.SEEKS_KEY
        && footprint.keepsRestatedKeys();
  }

  private static boolean deletes(Action action) {
    return action == Action.DELETE || action == Action.DETACH;
  }

  private static boolean mayShareName(Access one, Access other) {
    return one.name() == null || other.name() == null || one.name().equals(other.name());
  }

  private String describe(Access write) {
    Variable element = write.element();
    String kind = footprint.facts.isEdge(element) ? "an edge" : "a vertex";
    String name = element.equals(leader) ? shownName : element.name();
    String what = name == null || element.isUnnamed() ? kind : Literals.quote(name);
    return switch (write.action()) {
      case CREATE -> "creating " + what;
      case DELETE, DETACH -> "deleting " + what;
      default ->
          "writing %s of %s"
              .formatted(write.name() == null ? "properties" : Literals.quote(write.name()), what);
    };
  }
}
