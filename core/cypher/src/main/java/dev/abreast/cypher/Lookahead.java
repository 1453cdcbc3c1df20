package dev.abreast.cypher;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Reach;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The part of a {@link Permission} that lies beyond a row, as the carrier does in {@code
 * (yard)<-[:IN]-(l)<-[:OWNS]-(c {name: $auth.carrier})}. By its text it can't be told from a second
 * half of the query, so the row's conditions can't wait for it without risking a product. Instead a
 * {@link Probe} asks whether it has any match, which adds no row.
 */
public final class Lookahead {
  /** What a probe may visit, where a pattern makes it just once. */
  private static final int VISITS_FOR_ONE = 256;

  /**
   * Rejects a row for which some hops, their ties to the claims and their fixed conditions have no
   * match. The clause would reject that row later, so a probe may be left out, and a condition that
   * fails in it accepts.
   *
   * @param pattern binds variables that the clause binds again later
   * @param after the variables that are bound before it, as in {@link Permission#waitsFor}
   * @param rank among those of the conditions
   * @param shields the variables that are not accepted until it has been made
   * @param visits a part that takes more is a second half of the query, and is not probed
   */
  public record Probe(
      Clause.Match pattern, Set<Variable> after, int rank, Set<Variable> shields, int visits) {}

  /** A use of some variables' values, which comes once all that it awaits is bound. */
  private record Use(
      Set<Variable> reads, Set<Variable> awaits, int rank, boolean isCostly, boolean thinsRows) {}

  private final Clause.Match match;
  private final Permission permission;
  private final List<Hop> hops;

  /** Not in a huge pattern, for the reason that {@link Ties} traces none. */
  private final boolean isActive;

  /** The vertices that have one id, and those of them whose id is trusted. */
  private final Set<Variable> single = new HashSet<>();

  private final Set<Variable> anchors = new HashSet<>();

  /**
   * The vertices that a key on the claims accepts, and the edges of a vertex that a claim names. A
   * probe for each would cost more than a plain filter saves, so only costly ones wait for it.
   */
  private final Set<Variable> owned = new HashSet<>();

  private final List<Expr> ties = new ArrayList<>();

  /** The other conditions that are {@linkplain Permission#isFixed fixed}. */
  private final Set<Expr> fixed = new LinkedHashSet<>();

  /** The anchors that this clause itself names, so that a row has one of each. */
  private final Set<Variable> users = new HashSet<>();

  public Lookahead(Clause.Match match, Permission permission) {
    this.match = match;
    this.permission = permission;
    this.hops = match.hops().stream().filter(hop -> hop.search() == null && !hop.bound()).toList();
    this.isActive = permission.looksAhead() && match.nodes().size() <= Ties.MOST_TRACED;
    if (isActive) {
      findTies();
    }
  }

  private void findTies() {
    for (Expr condition : match.conditions()) {
      single.addAll(permission.namedById(condition));
      if (permission.readsTrusted(condition) && permission.reads(condition).size() == 1) {
        anchors.addAll(permission.namedById(condition));
      }
    }
    users.addAll(anchors);
    hops.stream()
        .filter(hop -> hop.length() == null && members(hop).anyMatch(anchors::contains))
        .flatMap(hop ->
            members(hop)
                .filter(each ->
                    each.equals(hop.edge()) || anchors.contains(each) || permission.trustsOneHop()))
        .forEach(owned::add);
    for (PatternVertex node : match.nodes()) {
      if (node.bound()) {
        single.add(node.variable());
        if (match.trusted().contains(node.variable())) {
          anchors.add(node.variable());
        }
      }
    }
    for (Expr condition : match.conditions()) {
      Set<Variable> rest = new HashSet<>(permission.reads(condition));
      if ((rest.removeAll(anchors) || permission.readsTrusted(condition))
          && !permission.narrowsAnother(condition)) {
        ties.add(condition);
        if (rest.size() == 1 && permission.rank(condition) == 0) {
          owned.addAll(rest);
        }
      } else if (permission.isFixed(condition)) {
        fixed.add(condition);
      }
    }
  }

  /**
   * The probes for one plan.
   *
   * @param pending the variables still to be bound at the start, and after each move
   * @param visitsForEach what a probe may visit, where it is made for many rows
   */
  public List<Probe> probes(List<Set<Variable>> pending, int visitsForEach) {
    Map<List<Object>, Probe> probes = new LinkedHashMap<>();
    List<Use> uses = isActive ? uses() : new ArrayList<>();
    for (int step = 0; step < pending.size() && !uses.isEmpty(); step++) {
      Set<Variable> unbound = pending.get(step);
      List<Use> due = new ArrayList<>();
      uses.removeIf(use -> Collections.disjoint(use.awaits, unbound) && due.add(use));
      for (Clause.Match part : due.isEmpty() ? List.<Clause.Match>of() : tiedParts(unbound)) {
        boolean isOnce = single.containsAll(variables(part, true));
        for (Use use : due) {
          if (isNeeded(part, use, isOnce)) {
            int now = step;
            int visits = isOnce ? VISITS_FOR_ONE : visitsForEach;
            probes
                .computeIfAbsent(
                    List.of(variables(part, false), part.hops()),
                    _ -> probe(part, pending.subList(0, now + 1), use, visits))
                .shields
                .addAll(use.reads);
          }
        }
      }
    }
    return List.copyOf(probes.values());
  }

  private boolean isNeeded(Clause.Match part, Use use, boolean isOnce) {
    if (!anchors.containsAll(use.reads)) {
      return isOnce || use.isCostly || !(use.thinsRows || owned.containsAll(use.reads));
    }
    // An earlier clause may have done no more than compare it with the user, and left the rest to
    // this.
    Set<Variable> ends = variables(part, true);
    return use.isCostly && ends.size() > 1 && !Collections.disjoint(ends, use.reads);
  }

  /** By rank. */
  private List<Use> uses() {
    List<Use> uses = new ArrayList<>();
    for (Expr condition : match.conditions()) {
      if (permission.rank(condition) > 0 && permission.namedById(condition).isEmpty()) {
        Set<Variable> reads = permission.reads(condition);
        uses.add(
            use(
                reads.isEmpty() ? anchorsIn(condition) : reads,
                permission.waitsFor(condition),
                permission.rank(condition),
                Forms.isCostly(condition),
                permission.thinsRows(condition)));
      }
    }
    uses.sort(Comparator.comparingInt(Use::rank));
    return uses;
  }

  private Set<Variable> anchorsIn(Expr condition) {
    Set<Variable> found = Parts.freeVariables(condition);
    found.retainAll(anchors);
    return found;
  }

  private static Use use(
      Set<Variable> reads, Set<Variable> waitsFor, int rank, boolean isCostly, boolean thinsRows) {
    Set<Variable> awaits = new HashSet<>(reads);
    awaits.addAll(waitsFor);
    return new Use(reads, awaits, rank, isCostly, thinsRows);
  }

  /** It goes where the part joins the rest, since later rows would only repeat it. */
  private Probe probe(Clause.Match part, List<Set<Variable>> pending, Use use, int visits) {
    Set<Variable> needs = variables(part, true);
    int last = pending.size() - 1;
    int step =
        part.conditions().stream()
                .anyMatch(each -> permission.isSteered(each) && !fixed.contains(each))
            ? last
            : 0;
    while (!Collections.disjoint(needs, pending.get(step))) {
      step++;
    }
    Set<Variable> after = new HashSet<>(pending.getFirst());
    after.removeAll(pending.get(step));
    return new Probe(
        part, after, (step == last ? use.rank : Integer.MAX_VALUE) - 1, new HashSet<>(), visits);
  }

  /**
   * Each connected part of what is unbound that may lead to the claims, with its ties and its fixed
   * conditions. One that joins two bound vertices may do so through either.
   */
  private List<Clause.Match> tiedParts(Set<Variable> unbound) {
    List<Clause.Match> parts = new ArrayList<>();
    Set<Variable> seen = new HashSet<>();
    for (PatternVertex node : match.nodes()) {
      if (unbound.contains(node.variable()) && !seen.contains(node.variable())) {
        Set<Variable> own = connectedTo(node.variable(), unbound);
        seen.addAll(own);
        parts.add(part(own, unbound));
      }
    }
    hops.stream()
        .filter(hop -> unbound.contains(hop.edge()) && !seen.contains(hop.edge()))
        .forEach(hop -> parts.add(part(Set.of(hop.edge()), unbound)));
    parts.removeIf(part -> !mayBePermission(part));
    return parts;
  }

  /** With only fixed conditions and one end, it is a filter, unless that end is the user. */
  private boolean mayBePermission(Clause.Match part) {
    Set<Variable> ends = variables(part, true);
    return ends.size() > 1
        || !fixed.containsAll(part.conditions())
        || (!part.conditions().isEmpty() && !Collections.disjoint(ends, users));
  }

  private Set<Variable> connectedTo(Variable start, Set<Variable> unbound) {
    List<Hop> inner =
        hops.stream().filter(hop -> members(hop).allMatch(unbound::contains)).toList();
    Set<Expr> reached = Reach.from(start::equals, inner, List.of());
    Set<Variable> own = new HashSet<>(Set.of(start));
    unbound.stream().filter(reached::contains).forEach(own::add);
    hops.stream()
        .filter(hop -> own.contains(hop.left()) || own.contains(hop.right()))
        .forEach(hop -> own.add(hop.edge()));
    return own;
  }

  private Clause.Match part(Set<Variable> own, Set<Variable> unbound) {
    List<Hop> itsHops = hops.stream().filter(hop -> own.contains(hop.edge())).toList();
    List<Expr> tests = new ArrayList<>();
    Set<Variable> named = new HashSet<>(own);
    itsHops.stream().flatMap(Lookahead::members).forEach(named::add);
    for (Expr tie : ties) {
      Set<Variable> rest = new HashSet<>(permission.reads(tie));
      if (rest.removeAll(own) && anchors.containsAll(rest) && Collections.disjoint(rest, unbound)) {
        tests.add(tie);
        named.addAll(rest);
      }
    }
    for (Expr condition : fixed) {
      Set<Variable> reads = Parts.freeVariables(condition);
      if (!reads.isEmpty() && own.containsAll(reads) && permission.mayGuardOthers(own)) {
        tests.add(condition);
      }
    }
    List<PatternVertex> nodes =
        match.nodes().stream()
            .filter(node -> named.contains(node.variable()))
            .map(node ->
                own.contains(node.variable())
                    ? node
                    : new PatternVertex(node.variable(), true, node.label(), node.isFirstLabel()))
            .toList();
    List<Expr> trusted = new ArrayList<>(match.trusted());
    nodes.stream()
        .filter(node -> node.bound() && anchors.contains(node.variable()))
        .forEach(node -> trusted.add(node.variable()));
    return new Clause.Match(
        match.stage(), nodes, itsHops, tests, match.barrier(), trusted, match.constants());
  }

  private static Set<Variable> variables(Clause.Match part, boolean bound) {
    Set<Variable> found = new HashSet<>();
    part.nodes().stream()
        .filter(node -> node.bound() == bound)
        .forEach(node -> found.add(node.variable()));
    return found;
  }

  private static Stream<Variable> members(Hop hop) {
    return Stream.of(hop.left(), hop.edge(), hop.right());
  }
}
