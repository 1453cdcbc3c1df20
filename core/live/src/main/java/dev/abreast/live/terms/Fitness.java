package dev.abreast.live.terms;

import dev.abreast.cypher.Coverage;
import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Objection;
import dev.abreast.cypher.Policies;
import dev.abreast.cypher.UntypedParameters;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Says what keeps a definition from being used by those whom it is meant for. */
public final class Fitness {
  private static final String REMEDIES =
      ", and consoles may use this definition. Define the missing policies, or give it"
          + " \"console\": false, or mark it with \"sees\": \"all\" if it does all its own filtering";

  private final Definition definition;
  private final Policies policies;
  private final List<String> faults = new ArrayList<>();

  private Fitness(Definition definition, Policies policies) {
    this.definition = definition;
    this.policies = policies;
  }

  /** A message for each of its texts that is refused, to all or to consoles under some policies. */
  public static List<String> faults(Definition definition, Policies policies) {
    var fitness = new Fitness(definition, definition.seesAll() ? Policies.NONE : policies);
    Coverage.Gaps gaps = Coverage.gapsOf(definition, policies);
    if (!gaps.isEmpty()) {
      fitness.faults.add(gaps.message() + REMEDIES);
    }
    switch (definition) {
      case Definition.Query query -> fitness.check("", query.member(), Policies.Use.NAMED, false);
      case Definition.Write write -> fitness.check(write);
      case Definition.Policy policy -> fitness.check(policy);
    }
    return fitness.faults;
  }

  /**
   * The policies to judge by. One that is refused itself would pass its fault on to the queries.
   */
  public static Policies soundPolicies(Collection<Definition> definitions) {
    return Policies.among(
        definitions.stream()
            .filter(
                each -> each instanceof Definition.Policy && faults(each, Policies.NONE).isEmpty())
            .toList());
  }

  private void check(Definition.Policy policy) {
    try {
      Policies.check(policy);
    } catch (AbreastException refused) {
      faults.add(refused.failure().message());
    }
  }

  private void check(Definition.Write write) {
    List<Guard> guards = write.commit().guards();
    for (int i = 0; i < guards.size(); i++) {
      if (guards.get(i) instanceof Guard.ByQuery guard) {
        check("if[" + i + "]: ", guard.query(), Policies.Use.of(write, i), false);
      }
    }
    List<Change> changes = write.commit().changes();
    for (int i = 0; i < changes.size(); i++) {
      if (changes.get(i) instanceof Change.Cypher(Member statement)) {
        check("do[" + i + "]: ", statement, Policies.Use.NAMED, true);
      }
    }
    String untyped = UntypedParameters.faultOf(write);
    if (untyped != null) {
      faults.add(untyped);
    }
  }

  private void check(String place, Member text, Policies.Use use, boolean mayWrite) {
    Member member = definition.allowsConsoles() ? policies.applyTo(text, use) : text;
    try {
      Objection objection =
          new Cypher.Source(member, mayWrite, Edition.NEWEST).check().reads().objection();
      if (objection != null && definition.allowsConsoles()) {
        faults.add(place + objection.message());
      }
    } catch (AbreastException refused) {
      faults.add(place + refused.failure().message());
    }
  }
}
