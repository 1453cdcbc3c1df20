package dev.abreast.oracle;

import dev.abreast.model.Member;
import dev.abreast.oracle.Names.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the clauses of one random query. */
final class QueryWriter {
  private static final List<Kind> COLUMN_KINDS =
      List.of(
          Kind.NUMBER,
          Kind.NUMBER,
          Kind.NUMBER,
          Kind.NUMBER,
          Kind.ANY,
          Kind.ANY,
          Kind.STRING,
          Kind.BOOLEAN,
          Kind.NUMBERS,
          Kind.VERTICES);

  private final Dice dice;
  private final RandomExpressions expressions;
  private final Map<String, @Nullable Object> parameters = new TreeMap<>();
  private final boolean mayUseClock;
  private final boolean mayFail;

  /** How many more steps may multiply the rows. It keeps the naive evaluator quick. */
  private int growth = 6;

  private int namesMade;

  /** Whether each pattern that starts from no variable starts from a label and an id. */
  boolean isAnchored;

  /** The variable that holds the clock, while the subquery that imports it is written. */
  private @Nullable String importedClock;

  QueryWriter(Dice dice, boolean mayUseClock) {
    this.dice = dice;
    this.mayUseClock = mayUseClock;
    mayFail = dice.chance(35);
    expressions = new RandomExpressions(dice, this);
  }

  /** Some text, and the names in scope after it. */
  private record Part(String text, Names names) {}

  Member member() {
    int depth = dice.pick(List.of(0, 1, 1, 2));
    if (mayUseClock && dice.chance(10)) {
      return new Member(withClockVariable(depth), parameters);
    }
    String text =
        dice.chance(7)
            ? union(Names.NONE, depth).text()
            : single(Names.NONE, dice.pick(List.of(0, 0, 1, 1, 2, 3)), depth).text();
    return new Member(text, parameters);
  }

  /** A query that puts the clock in a variable, and takes that into a subquery. */
  private String withClockVariable(int depth) {
    String clock = freshName();
    String start = "WITH " + expressions.of(Kind.CLOCK, Names.NONE, 0) + " AS " + clock + " ";
    String vertex = freshName();
    Part match =
        new Part(
            "MATCH (" + vertex + ":" + dice.pick(TinySchema.LABELS) + ")",
            Names.NONE.with(clock, Kind.CLOCK).with(vertex, Kind.VERTEX));
    spend(1);
    importedClock = clock;
    Part inner = match("MATCH ", match.names(), 0);
    Part with = projection(inner.names(), depth, true);
    Part result = projection(match.names().with(with.names()), 0, false);
    importedClock = null;
    return "%s%s %s (*) { %s WITH %s RETURN %s } RETURN %s"
        .formatted(
            start,
            match.text(),
            dice.chance(15) ? "CALL" : "OPTIONAL CALL",
            inner.text(),
            with.text(),
            result.text(),
            result.names().joined());
  }

  RandomExpressions expressions() {
    return expressions;
  }

  boolean mayUseClock() {
    return mayUseClock;
  }

  boolean mayFail() {
    return mayFail;
  }

  boolean spend(int steps) {
    growth -= steps;
    return growth >= 0;
  }

  String freshName() {
    return "v" + namesMade++;
  }

  /** The value as a literal, or as a parameter. */
  String constant(Object value) {
    if (dice.chance(25)) {
      String name = "p" + parameters.size();
      parameters.put(name, value);
      return "$" + name;
    }
    return value instanceof String ? "'" + value + "'" : value.toString();
  }

  /** The body of an EXISTS or COUNT subquery. */
  String rows(Names outer, int depth) {
    return inSubquery(() ->
        switch (dice.below(8)) {
          case 0 -> single(outer, dice.below(2), depth).text();
          case 1, 2 -> "MATCH " + pattern(outer, 1, depth).text();
          default -> pattern(outer, 1, depth).text();
        });
  }

  String patternPredicate(Names outer) {
    return dice.pick("exists(", "(NOT ") + new RandomPatterns(dice, this, outer).predicate() + ")";
  }

  /** A pattern comprehension, or a COLLECT subquery. */
  String collected(Names outer, Kind kind, int depth) {
    return inSubquery(() -> {
      RandomPatterns patterns = new RandomPatterns(dice, this, outer);
      String match = patterns.path(1) + where(30, patterns.names(), depth);
      String value = expressions.of(kind, patterns.names(), depth);
      if (dice.chance(70)) {
        return "[" + match + " | " + value + "]";
      }
      return "COLLECT { MATCH " + match + " RETURN " + value + arrangement(patterns.names()) + " }";
    });
  }

  /** A subquery in an expression adds no rows, so it has a small allowance of its own. */
  private String inSubquery(Supplier<String> text) {
    int saved = growth;
    growth = Math.clamp(growth, 0, 2);
    String result = text.get();
    growth = saved;
    return result;
  }

  private Part union(Names outer, int depth) {
    String first = freshName();
    String second = freshName();
    Kind kind = dice.pick(List.of(Kind.VERTEX, Kind.NUMBER, Kind.ANY));
    Supplier<String> branch =
        () -> {
          Part match = pattern(outer, 0, depth);
          return "MATCH %s RETURN %s AS %s, %s AS %s"
              .formatted(
                  match.text(),
                  expressions.of(kind, match.names(), depth),
                  first,
                  expressions.of(Kind.NUMBER, match.names(), 0),
                  second);
        };
    return new Part(
        branch.get() + dice.pick(" UNION ", " UNION ALL ") + branch.get(),
        Names.NONE.with(first, kind).with(second, Kind.NUMBER));
  }

  /** A first clause, some more, and a RETURN. Its names are the columns. */
  private Part single(Names outer, int more, int depth) {
    Part part = dice.chance(7) ? unwind(outer) : match("MATCH ", outer, depth);
    StringBuilder text = new StringBuilder(part.text());
    for (int i = part.names().of(Kind.VERTEX).isEmpty() ? -1 : 0; i < more; i++) {
      part = i < 0 ? match("MATCH ", part.names(), depth) : clause(part.names(), outer, depth);
      text.append(' ').append(part.text());
    }
    Part result = projection(part.names(), depth, false);
    return new Part(text + " RETURN " + result.text(), result.names());
  }

  private Part clause(Names names, Names outer, int depth) {
    int choice = growth > 0 ? dice.below(10) : 9;
    return switch (choice) {
      case 0, 1 -> match("MATCH ", names, depth);
      case 2, 3 -> match("OPTIONAL MATCH ", names, depth);
      case 4 -> unwind(names);
      case 5 -> call(names, depth);
      default -> {
        Part with = projection(names, depth, true);
        Names after = outer.with(with.names());
        yield new Part("WITH " + with.text() + where(25, after, depth), after);
      }
    };
  }

  private Part match(String keyword, Names names, int depth) {
    Part pattern = pattern(names, 0, depth);
    return new Part(keyword + pattern.text(), pattern.names());
  }

  private Part pattern(Names names, int leastEdges, int depth) {
    RandomPatterns patterns = new RandomPatterns(dice, this, names);
    String text =
        patterns.path(leastEdges) + dice.maybe(growth > 1 ? 12 : 0, () -> ", " + patterns.path(0));
    return new Part(text + where(35, patterns.names(), depth), patterns.names());
  }

  private String where(int percent, Names names, int depth) {
    Supplier<String> condition = () -> expressions.condition(names, depth);
    return dice.maybe(
        percent,
        () -> " WHERE " + condition.get() + dice.maybe(20, () -> " AND " + condition.get()));
  }

  private Part unwind(Names names) {
    spend(1);
    List<Kind> lists = new ArrayList<>(List.of(Kind.NUMBERS));
    if (!names.of(Kind.VERTICES, Kind.PATH).isEmpty()) {
      lists.add(Kind.VERTICES);
    }
    if (!names.of(Kind.EDGES, Kind.PATH).isEmpty()) {
      lists.add(Kind.EDGES);
    }
    Kind list = dice.pick(lists);
    String name = freshName();
    return new Part(
        "UNWIND " + expressions.of(list, names, 0) + " AS " + name,
        names.with(name, RandomExpressions.elementOf(list)));
  }

  private Part call(Names names, int depth) {
    Names imports = new Names(names.all().stream().filter(_ -> dice.chance(80)).toList());
    String keyword = dice.pick("CALL ", "CALL ", "CALL ", "OPTIONAL CALL ");
    if (!imports.all().isEmpty() && importedClock == null && dice.chance(30)) {
      Part body = single(imports, 0, depth);
      return new Part(
          keyword + "{ WITH " + imports.joined() + " " + body.text() + " }",
          names.with(body.names()));
    }
    Part body = dice.chance(15) ? union(imports, depth) : single(imports, dice.below(2), depth);
    return new Part(
        keyword + "(" + imports.joined() + ") { " + body.text() + " }", names.with(body.names()));
  }

  /** What follows WITH or RETURN. Every column gets a new name. */
  private Part projection(Names names, int depth, boolean keepsVertex) {
    boolean aggregates = dice.chance(importedClock == null ? 40 : 65);
    boolean distinct = dice.chance(aggregates ? 3 : 20);
    List<Names.Name> items = new ArrayList<>();
    if (keepsVertex && !names.of(Kind.VERTEX).isEmpty() && dice.chance(80)) {
      items.add(new Names.Name(dice.pick(names.of(Kind.VERTEX)), Kind.VERTEX));
    }
    for (int i = aggregates ? dice.below(3) - items.size() : 1 + dice.below(3); i > 0; i--) {
      Kind kind = dice.pick(COLUMN_KINDS);
      items.add(
          dice.chance(35)
              ? dice.pick(names.all())
              : new Names.Name(expressions.of(kind, names, depth), kind));
    }
    for (int i = aggregates ? 1 + dice.below(3) : 0; i > 0; i--) {
      Names.Name item = aggregate(names, depth);
      // Only an import may stand beside an aggregate without being a key.
      boolean besideImport =
          importedClock != null && names.of(Kind.CLOCK).contains(importedClock) && dice.chance(60);
      items.add(
          besideImport
              ? new Names.Name("[" + item.text() + ", " + importedClock + " > 0]", Kind.ANY)
              : item);
    }
    List<String> clocks = names.of(Kind.CLOCK);
    if (!clocks.isEmpty() && dice.chance(keepsVertex ? 80 : 10)) {
      items.add(new Names.Name(dice.pick(clocks), Kind.CLOCK));
    }
    Names columns = Names.NONE;
    List<String> texts = new ArrayList<>();
    for (Names.Name item : items) {
      String alias = freshName();
      columns = columns.with(alias, item.kind());
      texts.add(item.text() + " AS " + alias);
    }
    String arrangement = arrangement(aggregates || distinct ? columns : names.with(columns));
    return new Part(
        (distinct ? "DISTINCT " : "") + String.join(", ", texts) + arrangement, columns);
  }

  private Names.Name aggregate(Names names, int depth) {
    String distinct = dice.maybe(20, () -> "DISTINCT ");
    Function<Kind, String> of =
        kind -> "(" + distinct + expressions.of(kind, names, depth - 1) + ")";
    return switch (dice.below(14)) {
      case 0, 1 -> new Names.Name("count(*)", Kind.NUMBER);
      case 2 ->
          new Names.Name(
              "count" + of.apply(dice.pick(List.of(Kind.VERTEX, Kind.ANY))), Kind.NUMBER);
      case 3, 4, 5 ->
          new Names.Name(dice.pick("sum", "sum", "avg") + of.apply(Kind.NUMBER), Kind.NUMBER);
      case 6 -> new Names.Name(dice.pick("min", "max") + of.apply(Kind.NUMBER), Kind.NUMBER);
      case 7 -> new Names.Name(dice.pick("min", "max", "collect") + of.apply(Kind.ANY), Kind.ANY);
      case 8, 9 ->
          new Names.Name(
              "collect" + of.apply(Kind.NUMBER) + dice.maybe(20, () -> "[..2]"), Kind.NUMBERS);
      case 10 -> new Names.Name("collect" + of.apply(Kind.VERTEX), Kind.VERTICES);
      case 11 ->
          new Names.Name(
              "sum"
                  + of.apply(Kind.NUMBER)
                  + (mayFail ? " / " : " + ")
                  + "count"
                  + of.apply(Kind.NUMBER),
              Kind.NUMBER);
      case 12 ->
          new Names.Name(
              dice.pick("stDev(#)", "percentileCont(#, 0.5)")
                  .replace("#", expressions.of(Kind.NUMBER, names, 0)),
              Kind.NUMBER);
      default -> {
        List<String> vertices = names.of(Kind.VERTEX);
        boolean mixed = mayFail && !vertices.isEmpty();
        yield new Names.Name(
            mixed ? "sum(" + dice.pick(vertices) + ".m)" : "count(*) % 2", Kind.NUMBER);
      }
    };
  }

  /** ORDER BY, SKIP and LIMIT, any of which may be missing. */
  private String arrangement(Names visible) {
    Supplier<String> key =
        () ->
            (dice.chance(50)
                    ? dice.pick(visible.all()).text()
                    : expressions.of(dice.pick(List.of(Kind.NUMBER, Kind.ANY)), visible, 0))
                + dice.pick("", " DESC");
    String order = dice.maybe(45, () -> " ORDER BY " + dice.several(2, key));
    return order
        + dice.maybe(6, () -> " SKIP " + constant(1L + dice.below(2)))
        + dice.maybe(
            order.isEmpty() ? 10 : 55,
            () -> " LIMIT " + constant(dice.pick(List.of(1L, 1L, 2L, 2L, 3L, 3L, 4L, 5L, 8L, 0L))));
  }
}
