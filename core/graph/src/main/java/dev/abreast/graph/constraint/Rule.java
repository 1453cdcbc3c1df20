package dev.abreast.graph.constraint;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.Axis;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.IndexDefinition.Field;
import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.index.ElementWalk;
import dev.abreast.graph.layout.LongValue;
import dev.abreast.graph.layout.Values;
import dev.abreast.model.Condition;
import dev.abreast.model.Condition.Side;
import dev.abreast.model.Constraint;
import dev.abreast.model.Constraint.FewEdges;
import dev.abreast.model.Constraint.Required;
import dev.abreast.model.Constraint.Typed;
import dev.abreast.model.Constraint.Unique;
import dev.abreast.model.Update;
import dev.abreast.protocol.ValueJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** A constraint, prepared for a graph in which certain labels share a vertex. It is immutable. */
public final class Rule {
  static final Name ID = Name.of("id");
  private static final int SHOWN_CHARS = 80;
  private static final int SHOWN_PROPERTIES = 4;

  /**
   * Where some of its elements are found.
   *
   * @param name a first label, or a type
   * @param mark the hidden property that gives such a vertex the constraint's label, if it needs
   *     one
   * @param index that which finds an element by its key, if it takes one
   */
  record Home(Name name, @Nullable Name mark, @Nullable IndexDefinition index) {}

  /** The properties and the labels that a condition reads of one end of an edge. */
  record End(boolean isStart, List<Name> properties, List<String> labels) {}

  public final Constraint constraint;
  final List<Name> properties;
  final List<Home> homes;

  /** Where a vertex's id is among the properties, or -1. */
  final int idAt;

  /** The type of the edges that it counts, or else its subject. */
  private final Name counted;

  private final @Nullable Formula formula;

  /** What its condition reads of each end of an edge, if it reads anything there. */
  final List<End> ends = new ArrayList<>();

  public Rule(Constraint constraint, OtherLabels labels) {
    this(constraint, homesOf(constraint, labels));
  }

  /** Unless it takes indexes, it shares the list of homes. */
  Rule(Constraint constraint, List<Home> bare) {
    this.constraint = constraint;
    properties = constraint.demand().properties().stream().map(Name::of).toList();
    idAt = constraint.isOfEdges() ? -1 : properties.indexOf(ID);
    Name subject = Name.of(constraint.subject());
    counted = constraint.demand() instanceof FewEdges few ? Name.of(few.type()) : subject;
    Condition condition =
        constraint.demand() instanceof Constraint.Check check ? check.condition() : null;
    formula = condition == null ? null : Formula.compile(condition, constraint.isOfEdges());
    if (condition != null) {
      addEnd(condition, Side.START);
      addEnd(condition, Side.END);
    }
    homes =
        takesIndexes(constraint)
            ? bare.stream()
                .map(home -> new Home(home.name, home.mark, indexIn(home.name, home.mark)))
                .toList()
            : bare;
  }

  private void addEnd(Condition condition, Side side) {
    var end =
        new End(
            side == Side.START,
            condition.propertiesOf(side).stream().map(Name::of).toList(),
            condition.labelsOf(side));
    if (!end.properties.isEmpty() || !end.labels.isEmpty()) {
      ends.add(end);
    }
  }

  /** Whether its condition tests the labels of its own vertex. */
  boolean testsLabels() {
    return constraint.demand() instanceof Constraint.Check check
        && !check.condition().labelsOf(Side.OWN).isEmpty();
  }

  /**
   * Whether an update of a vertex may make offenders of the edges that start there, or that end
   * there.
   */
  public boolean mayBeBrokenAtEnd(Update update, boolean isStart) {
    return ends.stream()
        .anyMatch(end ->
            end.isStart == isStart
                && (update.replace()
                    || end.labels.stream().anyMatch(update.labels()::containsKey)
                    || end.properties.stream()
                        .map(Name::text)
                        .anyMatch(name ->
                            update.set().containsKey(name) || update.add().containsKey(name))));
  }

  /** The homes of every constraint with this one's subject, with no indexes. */
  static List<Home> homesOf(Constraint constraint, OtherLabels labels) {
    List<Home> homes = new ArrayList<>();
    homes.add(new Home(Name.of(constraint.subject()), null, null));
    if (!constraint.isOfEdges()) {
      for (String first : labels.carriersOf(constraint.subject())) {
        Name mark = Name.of(OtherLabels.property(first, constraint.subject()));
        homes.add(new Home(Name.of(first), mark, null));
      }
    }
    return homes;
  }

  /** Whether it has an index in each home. A key with a vertex's id needs none. */
  public static boolean takesIndexes(Constraint constraint) {
    return constraint.demand() instanceof Unique unique
        && (constraint.isOfEdges() || !unique.properties().contains(ID.text()));
  }

  /** It files by the mark too, so that the vertices without it take no room and slow no search. */
  private IndexDefinition indexIn(Name home, @Nullable Name mark) {
    List<Field> fields = new ArrayList<>();
    properties.forEach(name -> fields.add(new Field(name, Axis.HASH)));
    if (mark != null) {
      fields.add(new Field(mark, Axis.HASH));
    }
    return new IndexDefinition(home, List.copyOf(fields), constraint.isOfEdges());
  }

  /** Goes through all that is stored in a home, with or without its mark. */
  ElementWalk walk(Home home) {
    return new ElementWalk(home.name, constraint.isOfEdges());
  }

  /** Whether its elements have keys to compare. Under one first label, ids differ anyway. */
  boolean hasKeys() {
    return isUnique() && (idAt < 0 || homes.size() > 1);
  }

  private boolean isUnique() {
    return constraint.demand() instanceof Unique;
  }

  /** Those that a search for duplicates needs. */
  public List<IndexDefinition> indexes() {
    List<IndexDefinition> indexes = new ArrayList<>();
    for (Home home : homes) {
      if (home.index != null) {
        indexes.add(home.index);
      }
    }
    return indexes;
  }

  /** Whether some of its elements may have this first label, or this type. */
  public boolean isAtHomeIn(String name) {
    for (Home home : homes) {
      if (home.name.text().equals(name)) {
        return true;
      }
    }
    return false;
  }

  /** Whether an update may turn one of its elements, or a new one, into an offender. */
  public boolean mayBeBrokenBy(Update update) {
    boolean mayBreak =
        idAt >= 0
            || formula != null
            || constraint.demand() instanceof Required
            || (constraint.demand() instanceof Unique unique && unique.isKey());
    for (Name name : properties) {
      mayBreak |= update.set().containsKey(name.text()) || update.add().containsKey(name.text());
    }
    return mayBreak;
  }

  /** What is wrong with one of its elements, leaving duplicates aside, or null. */
  public @Nullable String faultOf(Element element) {
    return switch (constraint.demand()) {
      case Required _ -> missingIn(element);
      case Constraint.Check check -> {
        Object result = Objects.requireNonNull(formula).of(element);
        String cause = result instanceof Undefined undefined ? ", since " + undefined.cause : "";
        yield Boolean.TRUE.equals(result)
            ? null
            : "fails its condition" + valuesIn(check.condition(), element) + cause;
      }
      case Unique unique -> unique.isKey() ? missingIn(element) : null;
      case Typed(String name, var type) -> {
        Object value = value(element, 0, !type.lists().isEmpty());
        yield value == null || type.allows(LongValue.sampleOf(value))
            ? null
            : "has %s = %s, which is not %s".formatted(name, shown(value(element, 0, true)), type);
      }
      case FewEdges(String type, boolean isOutgoing, int most) ->
          element.hasMoreEdges(counted, isOutgoing, most)
              ? "has more "
                  + (isOutgoing ? "outgoing " : "incoming ")
                  + type
                  + " edges than "
                  + most
              : null;
    };
  }

  /** Whether its condition is true of an element. */
  boolean meets(Element element) {
    return Boolean.TRUE.equals(Objects.requireNonNull(formula).of(element));
  }

  /** The first few properties that a condition reads, for a message. */
  private String valuesIn(Condition condition, Element element) {
    var text = new StringJoiner(", ", " with ", "").setEmptyValue("");
    condition
        .parts()
        .filter(Condition.Property.class::isInstance)
        .map(Condition.Property.class::cast)
        .distinct()
        .limit(SHOWN_PROPERTIES)
        .forEach(read -> {
          String owner =
              switch (read.side()) {
                case OWN -> "";
                case START -> "its start's ";
                case END -> "its end's ";
              };
          text.add(
              owner
                  + read.name()
                  + " = "
                  + shown(Formula.compile(read, constraint.isOfEdges()).of(element)));
        });
    return text.toString();
  }

  private @Nullable String missingIn(Element element) {
    Name missing = firstMissingIn(element);
    return missing == null ? null : "has no " + missing;
  }

  /** The first of its properties that an element lacks, if any. */
  @Nullable Name firstMissingIn(Element element) {
    for (int i = 0; i < properties.size(); i++) {
      if (value(element, i, false) == null) {
        return properties.get(i);
      }
    }
    return null;
  }

  /** The values that no other element may have, or null if none can. */
  public @Nullable List<Object> keyOf(Element element) {
    if (!hasKeys()) {
      return null;
    }
    List<Object> key = new ArrayList<>(properties.size());
    for (int i = 0; i < properties.size(); i++) {
      Object value = value(element, i, true);
      // NaN equals nothing.
      if (value == null || !Values.equal(value, value)) {
        return null;
      }
      key.add(value);
    }
    return key;
  }

  /** The fault of an element whose key another has too. */
  String duplicate(List<Object> key) {
    var text = new StringJoiner(" and ", "has ", ", as another " + constraint.subject() + " does");
    for (int i = 0; i < key.size(); i++) {
      text.add(properties.get(i) + " = " + shown(key.get(i)));
    }
    return text.toString();
  }

  private @Nullable Object value(Element element, int at, boolean isWhole) {
    return at == idAt ? element.id() : element.property(properties.get(at), isWhole);
  }

  private static String shown(@Nullable Object value) {
    if (value instanceof LongValue known) {
      return known.shown(Rule::shown);
    }
    String json = new String(ValueJson.encode(value), UTF_8);
    return json.codePointCount(0, json.length()) <= SHOWN_CHARS
        ? json
        : json.substring(0, json.offsetByCodePoints(0, SHOWN_CHARS)) + "...";
  }
}
