package dev.abreast.live.terms;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Objection;
import dev.abreast.cypher.Policies;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.List;

/** Says what keeps consoles from using a definition that is meant for them. */
public final class Fitness {
  private Fitness() {}

  /** A message for each of its queries that a console would be refused under some policies. */
  public static List<String> faults(Definition definition, Policies policies) {
    List<String> faults = new ArrayList<>();
    if (definition instanceof Definition.Query(Member member, boolean allows, _) && allows) {
      check("", policies.applyTo(member, Policies.Use.NAMED), false, faults);
    } else if (definition instanceof Definition.Write write && write.allowsConsoles()) {
      List<Guard> guards = write.commit().guards();
      for (int i = 0; i < guards.size(); i++) {
        if (guards.get(i) instanceof Guard.ByQuery guard) {

          check(
              "if[" + i + "]: ",
              policies.applyTo(guard.query(), Policies.Use.of(write, i)),
              false,
              faults);
        }
      }
      List<Change> changes = write.commit().changes();
      for (int i = 0; i < changes.size(); i++) {
        if (changes.get(i) instanceof Change.Cypher(Member statement)) {
          check("do[" + i + "]: ", policies.applyTo(statement, Policies.Use.NAMED), true, faults);
        }
      }
    }
    return faults;
  }

  private static void check(String place, Member member, boolean mayWrite, List<String> faults) {
    try {
      Objection objection =
          new Cypher.Source(member, mayWrite, Edition.NEWEST).check().reads().objection();
      if (objection != null) {
        faults.add(place + objection.message());
      }
    } catch (AbreastException refused) {
      faults.add(place + refused.failure().message());
    }
  }
}
