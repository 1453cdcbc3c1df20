package dev.abreast.cypher;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.syntax.Words;
import dev.abreast.model.Condition;
import dev.abreast.model.Constraint;
import dev.abreast.model.Constraint.Demand;
import dev.abreast.model.Constraint.FewEdges;
import dev.abreast.model.Constraint.Required;
import dev.abreast.model.Constraint.Typed;
import dev.abreast.model.Constraint.Unique;
import dev.abreast.model.DeclaredType;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * {@code CREATE CONSTRAINT} or {@code DROP CONSTRAINT}, as Neo4j 5 spells them.
 *
 * @param constraint null to drop the one with this name
 * @param isLenient whether it has {@code IF NOT EXISTS} or {@code IF EXISTS}
 */
public record ConstraintStatement(String name, @Nullable Constraint constraint, boolean isLenient) {
  private static final int MOST_PROPERTIES = 8;
  private static final int MOST_EDGES = 100;

  /** A property or a bracket, and then a test that no other is joined to. Any other token is _. */
  private static final Pattern OF_PROPERTIES =
      Pattern.compile(
          "(\\w+ \\. \\w+|\\(\\)) (IS(?! NULL| NOT :)|:)(?!.* (AND|OR|XOR) )",
          Pattern.CASE_INSENSITIVE);

  /**
   * Reads such a statement, or returns null if the text starts like any other.
   *
   * @throws dev.abreast.model.AbreastException with the line and column of a fault
   */
  public static @Nullable ConstraintStatement parse(String text) {
    return parse(new Member(text));
  }

  /** The same for a text in which a parameter may give the constraint's name. */
  public static @Nullable ConstraintStatement parse(Member member) {
    Words words = new Words(member.query());
    ConstraintStatement statement;
    if (words.take("DROP CONSTRAINT")) {
      statement = new ConstraintStatement(ownName(words, member), null, words.take("IF EXISTS"));
    } else if (!words.sees("CREATE CONSTRAINT =") && words.take("CREATE CONSTRAINT")) {
      statement = create(words, member);
    } else {
      return null;
    }
    words.expectEnd();
    return statement;
  }

  private static ConstraintStatement create(Words words, Member member) {
    boolean hasName = !words.sees("FOR (") && !words.sees("ON (") && !words.sees("IF NOT");
    String name = hasName ? ownName(words, member) : null;
    boolean isLenient = words.take("IF NOT EXISTS");
    words.expect("FOR");
    Element first = Element.read(words, "(", ")");
    boolean isOfEdges = words.sees("-") || words.sees("<") || first.label == null;
    Constraint constraint = isOfEdges ? ofEdges(words, first) : ofVertices(words, first);
    return new ConstraintStatement(
        name == null ? nameFor(constraint) : name, constraint, isLenient);
  }

  /** The variable and the label or type in a pair of brackets. */
  private record Element(@Nullable String variable, @Nullable String label, Position position) {
    static Element read(Words words, String open, String close) {
      words.expect(open);
      Position position = words.position();
      var element =
          new Element(
              words.seesName() ? words.name() : null,
              words.take(":") ? storedName(words) : null,
              position);
      words.expect(close);
      return element;
    }

    String subject() {
      if (label == null) {
        throw position.bad("a constraint needs a label or a type here");
      }
      return label;
    }

    boolean isBare() {
      return variable == null && label == null;
    }
  }

  private static Constraint ofVertices(Words words, Element vertex) {
    words.expect("REQUIRE");
    Demand demand;
    if (words.take("COUNT {")) {
      demand = fewEdges(words, vertex.variable);
    } else if (isOfProperties(words)) {
      demand = ofProperties(words, vertex.variable, false);
    } else {
      demand = check(words, Collections.singletonList(vertex.variable), List.of());
    }
    return new Constraint(false, vertex.subject(), demand);
  }

  private static Constraint ofEdges(Words words, Element left) {
    boolean pointsLeft = words.take("<");
    words.expect("-");
    Element edge = Element.read(words, "[", "]");
    words.expect("-");
    boolean pointsRight = !pointsLeft && words.take(">");
    Element right = Element.read(words, "(", ")");
    if (!pointsLeft && !pointsRight && !(left.isBare() && right.isBare())) {
      throw left.position.bad(
          "an edge whose ends are named needs a direction, as in (a)-[r:ON]->(b)");
    }
    words.expect("REQUIRE");
    List<Element> sides = List.of(edge, pointsLeft ? right : left, pointsLeft ? left : right);
    if (left.isBare() && right.isBare() && isOfProperties(words)) {
      return new Constraint(true, edge.subject(), ofProperties(words, edge.variable, true));
    }
    List<Condition> premises = new ArrayList<>();
    for (int i = 1; i < sides.size(); i++) {
      String label = sides.get(i).label;
      if (label != null) {
        premises.add(new Condition.HasLabel(ConditionReader.SIDES.get(i), label));
      }
    }
    List<@Nullable String> names =
        Arrays.asList(edge.variable, sides.get(1).variable, sides.get(2).variable);
    return new Constraint(true, edge.subject(), check(words, names, premises));
  }

  /** Whether the rest asks one thing of some properties, as {@code x.a IS UNIQUE} does. */
  private static boolean isOfProperties(Words words) {
    int start = words.place();
    List<String> parts = new ArrayList<>();
    while (!words.isAtEnd()) {
      int place = words.place();
      words.skip();
      String part = words.textSince(place);
      parts.add(part.startsWith("(") ? "()" : part.matches("\\w+|[.:]") ? part : "_");
    }
    words.goBackTo(start);
    return OF_PROPERTIES.matcher(String.join(" ", parts)).lookingAt();
  }

  private static Demand check(Words words, List<@Nullable String> names, List<Condition> premises) {
    Position position = words.position();
    int start = words.place();
    do {
      words.skip();
    } while (!words.isAtEnd());
    return new Constraint.Check(
        ConditionReader.read(words.textSince(start), position, names, premises));
  }

  private static String nameFor(Constraint constraint) {
    byte[] text = new ConstraintStatement("", constraint, false).text().getBytes(UTF_8);
    return "constraint_" + UUID.nameUUIDFromBytes(text).toString().substring(0, 8);
  }

  private static Demand fewEdges(Words words, @Nullable String variable) {
    words.expect("(");
    expectVariable(words, variable);
    words.expect(")");
    boolean isOutgoing = !words.take("<");
    words.expect("- [ :");
    String type = storedName(words);
    words.expect(isOutgoing ? "] - > ( ) } <=" : "] - ( ) } <=");
    return new FewEdges(type, isOutgoing, words.number(0, MOST_EDGES));
  }

  private static Demand ofProperties(Words words, @Nullable String variable, boolean isOfEdges) {
    Position start = words.position();
    List<String> properties = properties(words, variable);
    boolean isSingle = properties.size() == 1;
    if (isSingle && (words.take("IS : :") || words.take(": :") || words.take("IS TYPED"))) {
      return new Typed(properties.getFirst(), type(words));
    }
    words.expect("IS");
    if (isSingle && words.take("NOT NULL")) {
      return new Required(properties.getFirst());
    }
    var _ = isOfEdges ? words.take("RELATIONSHIP") || words.take("REL") : words.take("NODE");
    boolean isKey = words.take("KEY");
    if (!isKey && !words.take("UNIQUE")) {
      throw words.unexpected(
          isSingle ? "UNIQUE, KEY, NOT NULL, or :: and a type" : "UNIQUE or KEY");
    }
    if (properties.size() > (isOfEdges ? 1 : MOST_PROPERTIES)) {
      throw start.unsupported(
          "a key has at most %d properties, and an edge's has one; join the values in one property"
              .formatted(MOST_PROPERTIES));
    }
    return new Unique(properties, isKey);
  }

  private static List<String> properties(Words words, @Nullable String variable) {
    List<String> names = new ArrayList<>();
    boolean isList = words.take("(");
    do {
      expectVariable(words, variable);
      words.expect(".");
      names.add(storedName(words));
    } while (isList && words.take(","));
    if (isList) {
      words.expect(")");
    }
    return names.stream().distinct().toList();
  }

  private static DeclaredType type(Words words) {
    Position start = words.position();
    List<String> parts = new ArrayList<>();
    for (int depth = 0; !words.isAtEnd() && !words.sees(";"); ) {
      if (depth == 0 && words.sees("NOT NULL")) {
        throw words
            .position()
            .bad("a type lets the property be absent; add a constraint with IS NOT NULL");
      }
      depth += words.sees("<") ? 1 : words.sees(">") ? -1 : 0;
      int place = words.place();
      words.skip();
      parts.add(words.textSince(place));
    }
    try {
      return DeclaredType.parse(String.join(" ", parts));
    } catch (IllegalArgumentException e) {
      throw start.bad(String.valueOf(e.getMessage()));
    }
  }

  private static void expectVariable(Words words, @Nullable String variable) {
    Position position = words.position();
    if (!words.name().equals(variable)) {
      throw position.bad(
          "expected the pattern's variable"
              + (variable == null ? "" : ", " + Literals.quote(variable)));
    }
  }

  private static String ownName(Words words, Member member) {
    Position position = words.position();
    String parameter = words.parameter();
    if (parameter == null) {
      return storedName(words);
    }
    if (member.params().get(parameter) instanceof String name) {
      return storable(name, position);
    }
    throw position.bad("$" + parameter + " must be a string, since it names the constraint");
  }

  private static String storedName(Words words) {
    Position position = words.position();
    return storable(words.name(), position);
  }

  static String storable(String name, Position position) {
    if (name.isEmpty()
        || name.charAt(0) == 0
        || name.getBytes(UTF_8).length > Limits.NAME_BYTES
        || !UTF_8.newEncoder().canEncode(name)) {
      throw position.bad(
          "a name here has 1 to "
              + Limits.NAME_BYTES
              + " bytes of UTF-8, and doesn't start with U+0000");
    }
    return name;
  }

  /** A text that {@link #parse} reads as this. */
  public String text() {
    if (constraint == null) {
      return "DROP CONSTRAINT " + Literals.backquote(name) + (isLenient ? " IF EXISTS" : "");
    }
    String subject = Literals.backquote(constraint.subject());
    return "CREATE CONSTRAINT %s%s FOR %s REQUIRE %s"
        .formatted(
            Literals.backquote(name),
            isLenient ? " IF NOT EXISTS" : "",
            (!constraint.isOfEdges()
                    ? "(x:%s)"
                    : constraint.demand() instanceof Constraint.Check
                        ? "(a)-[x:%s]->(b)"
                        : "()-[x:%s]-()")
                .formatted(subject),
            textOf(constraint.demand()));
  }

  private static String textOf(Demand demand) {
    String properties =
        demand.properties().stream()
            .map(property -> "x." + Literals.backquote(property))
            .collect(Collectors.joining(", ", "(", ")"));
    return switch (demand) {
      case Unique unique -> properties + (unique.isKey() ? " IS KEY" : " IS UNIQUE");
      case Constraint.Check check -> ConditionText.of(check.condition());
      case Required _ -> properties + " IS NOT NULL";
      case Typed typed -> properties + " IS :: " + typed.type();
      case FewEdges(String type, boolean isOutgoing, int most) ->
          "COUNT { (x)%s[:%s]%s() } <= %s"
              .formatted(
                  isOutgoing ? "-" : "<-", Literals.backquote(type), isOutgoing ? "->" : "-", most);
    };
  }
}
