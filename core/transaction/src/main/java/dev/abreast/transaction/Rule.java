package dev.abreast.transaction;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.Query;
import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.check.PolicyPatterns;
import dev.abreast.cypher.check.PolicyTails;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The compiled condition of one label or edge type. Any thread may use it. */
final class Rule {
  /** A tail, with its condition compiled. */
  record Tail(Program condition, PolicyTails.Tail shape) {
    boolean mayStartAt(List<String> labels) {
      return shape.label() == null || labels.contains(shape.label());
    }

    boolean startsWith(String type, boolean outgoing) {
      return (shape.types().isEmpty() || shape.types().contains(type)) && goes(outgoing);
    }

    boolean goes(boolean outgoing) {
      return shape.direction()
          != (outgoing ? Hop.Direction.RIGHT_TO_LEFT : Hop.Direction.LEFT_TO_RIGHT);
    }
  }

  /** A sign, with its condition compiled. */
  record Sign(Program condition, String claim, boolean readsId) {}

  final String name;
  final boolean isOfEdges;
  final Program condition;
  final PolicyPatterns patterns;

  /** As {@link PolicyPatterns#grounded}. */
  final Program grounded;

  // Most commits need none of these, so each is compiled when it is first needed.
  private volatile @Nullable List<List<Program>> choices;
  private volatile @Nullable List<Tail> tails;
  private volatile @Nullable List<Sign> signs;

  Rule(String name, boolean isOfEdges, String text) {
    this.name = name;
    this.isOfEdges = isOfEdges;
    Query checked = Policies.parse(text, isOfEdges);
    condition = compile(checked);
    patterns = new PolicyPatterns(checked, isOfEdges);
    grounded = patterns.hasAny() ? compile(patterns.grounded()) : condition;
  }

  /** As {@link PolicyPatterns#choices}. */
  List<List<Program>> choices() {
    List<List<Program>> known = choices;
    if (known == null) {
      known =
          patterns.choices().stream()
              .map(alternatives -> alternatives.stream().map(Rule::compile).toList())
              .toList();
      choices = known;
    }
    return known;
  }

  List<Tail> tails() {
    List<Tail> known = tails;
    if (known == null) {
      known =
          PolicyTails.of(condition.query).stream()
              .map(tail -> new Tail(compile(tail.condition()), tail))
              .toList();
      tails = known;
    }
    return known;
  }

  List<Sign> signs() {
    List<Sign> known = signs;
    if (known == null) {
      known =
          PolicyTails.signsOf(condition.query, isOfEdges).stream()
              .map(sign -> new Sign(compile(sign.condition()), sign.claim(), sign.readsId()))
              .toList();
      signs = known;
    }
    return known;
  }

  /** It names only the label or the type. */
  AbreastException refusal(String reason) {
    return new AbreastException(
        ErrorCode.FORBIDDEN,
        "the policy for the %s %s does not allow this write%s; nothing was applied"
            .formatted(isOfEdges ? "edge type" : "label", Literals.quote(name), reason));
  }

  private static Program compile(Query condition) {
    return new Program(new WritingQuery(condition, List.of()), Edition.NEWEST);
  }
}
