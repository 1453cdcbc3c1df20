package dev.abreast.cypher;

import dev.abreast.cypher.check.Checker;
import dev.abreast.cypher.syntax.Syntax;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Which vertices and edges a console may see: a condition for each of some labels and edge types.
 * They go with a query as its {@link #PARAMETER}, as claims do, so whatever keys, sends or stores a
 * query has them too. Any thread may use an instance.
 */
public final class Policies {
  /** It is named as a claim is, so no client can give it. No query can read it. */
  public static final String PARAMETER = Query.AUTH + ".$policies";

  /** What a policy's condition calls its vertex or edge. */
  public static final String SUBJECT = "this";

  public static final Policies NONE = new Policies(Map.of(), Map.of());

  private static final String OF_MARKED_GUARD = NONE.encode(Use.MARKED_GUARD);
  private static final String OF_WRITE_CHECK =
      Use.WRITE_CHECK.name().length() + ":" + Use.WRITE_CHECK.name();

  /**
   * Follows the conditions in the parameter of closed policies. Release 0.9.3 reads it as false.
   */
  private static final String CLOSED = "closed";

  /** Follows conditions that are only for release 0.9.3, which reads no further than this word. */
  private static final String SUPERSEDED = "superseded";

  /** Comes before the {@link EdgeEnds}, where a label could stand. No label is empty. */
  private static final String ENDS = "";

  /** What a query is run for. */
  public enum Use {
    /** A definition's query or statement. */
    NAMED,
    /** Such a statement after a change that is not Cypher. It is never sent. */
    AFTER_PLAIN_CHANGE,
    /** A console's own text, from which any label with no policy hides a vertex. */
    OWN,
    /** A definition's guard that wants some row. Hiding a row must never make it hold. */
    SOME_GUARD,
    /** Any other guard of a definition. */
    OTHER_GUARD,
    /** A guard that is marked as seeing the whole graph. It tells nothing but whether it holds. */
    MARKED_GUARD,
    /** The last statement of a commit, which stands for the test of all that the commit wrote. */
    WRITE_CHECK;

    /** That of one of a named write's guards. */
    public static Use of(Definition.Write write, int guard) {
      if (write.seesAll(guard)) {
        return MARKED_GUARD;
      }
      return write.commit().guards().get(guard) instanceof Guard.Some ? SOME_GUARD : OTHER_GUARD;
    }
  }

  /** The policies of one query, and its use. */
  public record Applied(Policies policies, Use use) {}

  private final SortedMap<String, String> labels;
  private final SortedMap<String, String> types;
  private final @Nullable Set<String> mixed;
  private final EdgeEnds ends;
  private final @Nullable Policies general;
  private final boolean isClosed;
  private final @Nullable WriteRules writeRules;

  /** The labels' conditions that a leader of release 0.9.3 is given, if those are others. */
  private final @Nullable SortedMap<String, String> labelsForOldLeader;

  private final Map<Use, String> parameters = new ConcurrentHashMap<>();

  /** Policies that are not {@linkplain #isClosed closed}, and check no writes. */
  public Policies(Map<String, String> labels, Map<String, String> types) {
    this(labels, types, false, null);
  }

  private Policies(
      Map<String, String> labels,
      Map<String, String> types,
      boolean isClosed,
      @Nullable WriteRules writeRules) {
    this.isClosed = isClosed;
    this.writeRules = writeRules;
    this.labels = Collections.unmodifiableSortedMap(new TreeMap<>(labels));
    this.types = Collections.unmodifiableSortedMap(new TreeMap<>(types));
    this.mixed = null;
    this.ends = EdgeEnds.UNKNOWN;
    this.general = null;
    this.labelsForOldLeader = null;
  }

  private Policies(
      Policies general,
      @Nullable Set<String> mixed,
      EdgeEnds ends,
      @Nullable SortedMap<String, String> labelsForOldLeader) {
    this.labels = general.labels;
    this.types = general.types;
    this.mixed = mixed == null ? null : Collections.unmodifiableSet(new TreeSet<>(mixed));
    this.labelsForOldLeader = labelsForOldLeader;
    this.ends = ends;
    this.general = general;
    this.isClosed = general.isClosed;
    this.writeRules = general.writeRules;
  }

  /** Those among some definitions. Two for one label or type must both hold. */
  public static Policies among(Collection<Definition> definitions) {
    Policies visible = among(definitions, Definition.Policy::visible);
    WriteRules rules =
        WriteRules.of(among(definitions, Definition.Policy::writeCondition), visible);
    return new Policies(visible.labels, visible.types, true, rules);
  }

  private static Policies among(
      Collection<Definition> definitions, Function<Definition.Policy, String> condition) {
    Map<String, String> labels = new TreeMap<>();
    Map<String, String> types = new TreeMap<>();
    for (Definition definition : definitions) {
      if (definition instanceof Definition.Policy policy) {
        (policy.isOfEdges() ? types : labels)
            .merge(
                policy.subject(),
                condition.apply(policy),
                (a, b) -> "(" + a + "\n) AND (" + b + "\n)");
      }
    }
    return new Policies(labels, types);
  }

  /**
   * Checks a policy's conditions.
   *
   * @throws AbreastException as for a faulty query
   */
  public static void check(Definition.Policy policy) {
    var _ = parse(policy.visible(), policy.isOfEdges());
    try {
      var _ = parse(policy.writeCondition(), policy.isOfEdges());
    } catch (AbreastException e) {
      throw new AbreastException(e.code(), "writable: " + e.failure().message());
    }
  }

  /** A condition as a query, which has a row if that holds for the element in its first slot. */
  public static Query parse(String condition, boolean isOfEdges) {
    return Checker.checkPolicy(Syntax.parseCondition(condition), isOfEdges);
  }

  /**
   * Whether they hide each edge whose type has no policy, and each vertex none of whose labels has
   * one. Those of definitions do. Those that come in a commit from release 0.9.3 don't.
   */
  public boolean isClosed() {
    return isClosed;
  }

  /** What a console's writes must obey, or null if no policy restricts them. */
  public @Nullable WriteRules writeRules() {
    return writeRules;
  }

  public SortedMap<String, String> labels() {
    return labels;
  }

  public SortedMap<String, String> types() {
    return types;
  }

  /** The labels of the vertices that have several, or null if those may be any. */
  public @Nullable Set<String> mixed() {
    return mixed;
  }

  /** The same for a graph in which only these labels share a vertex. Its queries test less. */
  public Policies whereMixed(Set<String> someLabels) {
    return whereMixed(someLabels, EdgeEnds.UNKNOWN);
  }

  /** The same for one whose edges also have these ends. */
  public Policies whereMixed(Set<String> someLabels, EdgeEnds someEnds) {
    return new Policies(forAnyGraph(), someLabels, someEnds, null);
  }

  public EdgeEnds ends() {
    return ends;
  }

  /**
   * The same for any graph, with a {@link #parameter} from which release 0.9.3 reads these
   * conditions for the labels. Later releases skip them.
   */
  public Policies withOldLeadersLabels(Map<String, String> conditions) {
    return new Policies(forAnyGraph(), null, EdgeEnds.UNKNOWN, new TreeMap<>(conditions));
  }

  public Policies forAnyGraph() {
    return general == null ? this : general;
  }

  /** The same for the value of a {@link #parameter}. */
  static String forAnyGraph(String parameter) {
    Applied applied = decode(parameter);
    return applied.policies.forAnyGraph().encode(applied.use);
  }

  /**
   * A statement as it must run after a change that is not Cypher, which may name what is hidden.
   */
  public static Member afterPlainChange(Member statement) {
    String parameter = parameterOf(statement);
    Applied applied = parameter == null || isWriteCheck(statement) ? null : decode(parameter);
    return applied != null && applied.use == Use.NAMED && applied.policies.isClosed
        ? applied.policies.applyTo(statement, Use.AFTER_PLAIN_CHANGE)
        : statement;
  }

  public boolean isEmpty() {
    return labels.isEmpty() && types.isEmpty();
  }

  /** The value of the {@link #PARAMETER}, or null if there is no policy. */
  public @Nullable String parameter(Use use) {
    if (use == Use.MARKED_GUARD) {
      return OF_MARKED_GUARD;
    }
    return isEmpty() ? null : parameters.computeIfAbsent(use, this::encode);
  }

  /** The member with that parameter. */
  public Member applyTo(Member member, Use use) {
    if (parameter(use) == null) {
      return member;
    }
    Map<String, @Nullable Object> params = new LinkedHashMap<>(member.params());
    params.put(PARAMETER, parameter(use));
    return member.withParams(params);
  }

  /** That value in a member, if it has one. */
  public static @Nullable String parameterOf(Member member) {
    return member.params().get(PARAMETER) instanceof String value ? value : null;
  }

  public static boolean isMarked(Guard.ByQuery guard) {
    return OF_MARKED_GUARD.equals(parameterOf(guard.query()));
  }

  /** Whether a statement is a commit's {@link WriteRules#check}. */
  public static boolean isWriteCheck(Member statement) {
    String value = parameterOf(statement);
    return value != null && value.startsWith(OF_WRITE_CHECK);
  }

  /** Reads what {@link #parameter} gave. */
  public static Applied decode(String parameter) {
    Deque<String> words = new ArrayDeque<>();
    for (int at = 0; at < parameter.length(); ) {
      int start = parameter.indexOf(':', at) + 1;
      at = start + Integer.parseInt(parameter, at, start - 1, 10);
      words.add(parameter.substring(start, at));
    }
    Use use = Use.valueOf(words.remove());
    Map<String, String> labels = takeMap(words);
    Map<String, String> types = takeMap(words);
    if (SUPERSEDED.equals(words.peek())) {
      words.remove();
      labels = takeMap(words);
    }
    boolean isClosed = CLOSED.equals(words.peek());
    if (isClosed) {
      words.remove();
    }
    var policies = new Policies(labels, types, isClosed, null);
    if (!Boolean.parseBoolean(words.remove())) {
      return new Applied(policies, use);
    }
    EdgeEnds ends = EdgeEnds.UNKNOWN;
    if (ENDS.equals(words.peek())) {
      words.remove();
      ends = new EdgeEnds(takeMap(words), takeMap(words));
    }
    return new Applied(policies.whereMixed(Set.copyOf(words), ends), use);
  }

  private static Map<String, String> takeMap(Deque<String> words) {
    Map<String, String> map = new TreeMap<>();
    for (int left = Integer.parseInt(words.remove()); left > 0; left--) {
      map.put(words.remove(), words.remove());
    }
    return map;
  }

  private String encode(Use use) {
    var out = new StringBuilder();
    append(out, use.name());
    append(out, labelsForOldLeader == null ? labels : labelsForOldLeader);
    append(out, types);
    if (labelsForOldLeader != null) {
      append(out, SUPERSEDED);
      append(out, labels);
    }
    if (isClosed) {
      append(out, CLOSED);
    }
    append(out, String.valueOf(mixed != null));
    if (!ends.equals(EdgeEnds.UNKNOWN)) {
      append(out, ENDS);
      append(out, ends.from());
      append(out, ends.to());
    }
    if (mixed != null) {
      mixed.forEach(label -> append(out, label));
    }
    return out.toString();
  }

  private static void append(StringBuilder out, Map<String, String> map) {
    append(out, String.valueOf(map.size()));
    map.forEach((name, condition) -> {
      append(out, name);
      append(out, condition);
    });
  }

  private static void append(StringBuilder out, String word) {
    out.append(word.length()).append(':').append(word);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Policies that
        && labels.equals(that.labels)
        && types.equals(that.types)
        && isClosed == that.isClosed
        && Objects.equals(writeRules, that.writeRules)
        && Objects.equals(labelsForOldLeader, that.labelsForOldLeader)
        && Objects.equals(mixed, that.mixed)
        && ends.equals(that.ends);
  }

  @Override
  public int hashCode() {
    return Objects.hash(labels, types, mixed);
  }
}
