package dev.abreast.cypher;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Subjects;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the equalities with a claim that definitions put on every use of a label, such as {@code
 * this.carrier = $auth.carrier}. A policy with that condition hides no vertex that they would
 * match. It serves only the upgrade from release 0.9.3, and no query's meaning depends on it.
 */
public final class ClaimEqualities {
  private static final String CLAIM_PREFIX = Query.AUTH + ".";

  private final Query query;

  /** For each label, the equalities that all its uses so far have had. */
  private final Map<String, Set<String>> shared = new HashMap<>();

  private final Map<Expr, Set<String>> ofVariables = new HashMap<>();

  private ClaimEqualities(Query query) {
    this.query = query;
  }

  /** By label, a policy's condition that every use of it in these definitions already has. */
  public static SortedMap<String, String> sharedBy(Collection<Definition> definitions) {
    Map<String, Set<String>> all = new HashMap<>();
    definitions.stream()
        .flatMap(ClaimEqualities::byPart)
        .forEach(part -> part.forEach((label, equalities) -> note(all, label, equalities)));
    SortedMap<String, String> conditions = new TreeMap<>();
    all.forEach((label, each) -> conditions.put(label, String.join(" AND ", new TreeSet<>(each))));
    conditions.values().removeIf(String::isEmpty);
    return conditions;
  }

  private static void note(Map<String, Set<String>> all, String label, Set<String> equalities) {
    all.computeIfAbsent(label, _ -> new HashSet<>(equalities)).retainAll(equalities);
  }

  /** A guard that sees all is left out, since no policy applies to it. */
  private static Stream<Map<String, Set<String>>> byPart(Definition definition) {
    Stream.Builder<Map<String, Set<String>>> parts = Stream.builder();
    if (definition instanceof Definition.Query named) {
      parts.add(inText(named.member(), false));
    } else if (definition instanceof Definition.Write write) {
      List<Guard> guards = write.commit().guards();
      for (int i = 0; i < guards.size(); i++) {
        if (!write.seesAll(i)) {
          parts.add(
              guards.get(i) instanceof Guard.ByQuery guard
                  ? inText(guard.query(), false)
                  : inPlain(new Commit(List.of(guards.get(i)), List.of())));
        }
      }
      for (Change change : write.commit().changes()) {
        parts.add(
            change instanceof Change.Cypher(Member statement)
                ? inText(statement, true)
                : inPlain(Commit.of(change)));
      }
    }
    return parts.build();
  }

  private static Map<String, Set<String>> inPlain(Commit constant) {
    return withoutEqualities(Subjects.of(new Definition.Write(constant, true)));
  }

  private static Map<String, Set<String>> withoutEqualities(Subjects named) {
    Map<String, Set<String>> none = new HashMap<>();
    named.labels().forEach(label -> none.put(label, Set.of()));
    named.tested().forEach(label -> none.put(label, Set.of()));
    return none;
  }

  /** A label that the text names in some other way than those below has no equality. */
  private static Map<String, Set<String>> inText(Member text, boolean mayWrite) {
    Map<String, Set<String>> found = withoutEqualities(Subjects.of(text.query(), mayWrite));
    try {
      WritingQuery checked = new Cypher.Source(text, mayWrite, Edition.NEWEST).check();
      var search = new ClaimEqualities(checked.reads());
      search.block(checked.reads().shape());
      checked.writes().forEach(step -> search.write(step.write()));
      found.putAll(search.shared);
      return found;
    } catch (AbreastException _) {
      return found;
    }
  }

  private void block(Block block) {
    block.clauses().forEach(this::patternsIn);
    Parts.of(block).forEach(this::part);
  }

  /** It leaves the subqueries in expressions to {@link #part}. */
  private void patternsIn(Clause clause) {
    switch (clause) {
      case Clause.Match match -> match.nodes().forEach(vertex -> vertex(vertex, match));
      case Clause.Apply apply -> apply.body().clauses().forEach(this::patternsIn);
      case Clause.Union union ->
          union.branches().forEach(branch -> branch.clauses().forEach(this::patternsIn));
      default -> {}
    }
  }

  private void part(Expr part) {
    if (part instanceof Expr.Subquery subquery) {
      subquery.body().clauses().forEach(this::patternsIn);
    } else if (part instanceof Expr.HasLabel test) {
      note(shared, test.label(), Set.of());
    }
  }

  private void vertex(PatternVertex vertex, Clause.Match match) {
    if (!vertex.bound()) {
      Set<String> equalities = new HashSet<>();
      for (Expr condition : match.conditions()) {
        if (condition instanceof Expr.Binary(var operator, Expr left, Expr right)
            && operator == BinaryOperator.EQUAL) {
          addIfOwn(equalities, vertex.variable(), left, right);
          addIfOwn(equalities, vertex.variable(), right, left);
        }
      }
      ofVariables.put(vertex.variable(), equalities);
    }
    if (vertex.label() != null) {
      note(shared, vertex.label(), ofVariables.getOrDefault(vertex.variable(), Set.of()));
    }
  }

  private void addIfOwn(Set<String> equalities, Expr vertex, Expr side, Expr value) {
    if (side instanceof Expr.Property(Expr subject, String name) && subject.equals(vertex)) {
      addIfClaim(equalities, name, value);
    }
  }

  private void addIfClaim(Set<String> equalities, String property, Expr value) {
    String parameter = value instanceof Expr.Parameter given ? query.nameOf(given) : null;
    if (parameter != null && parameter.startsWith(CLAIM_PREFIX)) {
      String claim = parameter.substring(CLAIM_PREFIX.length());
      equalities.add(
          "%s.%s = $%s%s".formatted(Policies.SUBJECT, name(property), CLAIM_PREFIX, name(claim)));
    }
  }

  private static String name(String text) {
    return text.matches("[A-Za-z_]\\w*") ? text : Literals.backquote(text);
  }

  private void write(Write write) {
    switch (write) {
      case Write.Create create -> create.elements().forEach(this::create);
      case Write.Merge merge -> {
        clause(merge.match());
        List.of(merge.create(), merge.onCreate(), merge.onMatch()).forEach(this::write);
      }
      case Write.Assign assign -> assign.assignments().forEach(this::assign);
      case Write.ForEach(var loop, var body) -> {
        clause(loop);
        body.forEach(this::write);
      }
      case Write.Call call ->
          call.branches()
              .forEach(branch -> {
                block(branch.reads());
                branch.writes().forEach(step -> write(step.write()));
              });
      case Write.Delete delete -> delete.targets().forEach(this::expr);
    }
  }

  private void clause(Clause clause) {
    patternsIn(clause);
    Parts.of(List.of(clause)).forEach(this::part);
  }

  private void expr(Expr expr) {
    Parts.of(expr).forEach(this::part);
  }

  private void assign(Write.Assignment assignment) {
    assignment.labels().keySet().forEach(label -> note(shared, label, Set.of()));
    Stream.of(assignment.subject(), assignment.value()).forEach(this::expr);
    Stream.ofNullable(assignment.name()).forEach(this::expr);
  }

  private void create(Write.Element element) {
    expr(element.properties());
    if (element instanceof Write.NewVertex vertex) {
      Set<String> equalities = new HashSet<>();
      if (vertex.properties() instanceof Expr.MapOf(var keys, var values)) {
        for (int i = 0; i < keys.size(); i++) {
          addIfClaim(equalities, keys.get(i), values.get(i));
        }
      }
      note(shared, vertex.label(), equalities);
      vertex.otherLabels().forEach(label -> note(shared, label, equalities));
    }
  }
}
