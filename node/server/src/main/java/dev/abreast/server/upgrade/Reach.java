package dev.abreast.server.upgrade;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.check.OpenPatterns;
import dev.abreast.cypher.syntax.Subjects;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The labels and edge types that a definition may come to.
 *
 * @param hasAnyLabel whether it may come to a label that it doesn't name
 * @param hasAnyType the same for an edge type
 */
record Reach(Subjects named, boolean hasAnyLabel, boolean hasAnyType) {
  /** The word may also be in a string, which errs on the safe side. */
  private static final Pattern DETACH = Pattern.compile("(?i)\\bdetach\\b");

  static Reach of(Definition definition) {
    Subjects named = Subjects.of(definition);
    var reach = new Reach(named, named.hasAnyLabel(), named.hasAnyType());
    return switch (definition) {
      case Definition.Query query -> reach.with(query.member(), false);
      case Definition.Write write -> reach.with(write);
      case Definition.Policy _ -> reach;
    };
  }

  private Reach with(Definition.Write write) {
    Reach reach = this;
    List<Guard> guards = write.commit().guards();
    for (int i = 0; i < guards.size(); i++) {
      if (!write.seesAll(i) && guards.get(i) instanceof Guard.ByQuery guard) {
        reach = reach.with(guard.query(), false);
      }
    }
    for (Change change : write.commit().changes()) {
      if (change instanceof Change.Cypher(Member statement)) {
        reach = reach.with(statement, true);
      }
    }
    return reach;
  }

  /** A deleted vertex's edges can have any type and far end. A refused text may do anything. */
  private Reach with(Member text, boolean mayWrite) {
    var anything = new Reach(named, true, true);
    if (mayWrite && DETACH.matcher(text.query()).find()) {
      return anything;
    }
    try {
      var open = new OpenPatterns(new Cypher.Source(text, mayWrite, Edition.NEWEST).check());
      return new Reach(named, hasAnyLabel || open.hasAnyLabel(), hasAnyType || open.hasAnyType());
    } catch (AbreastException _) {
      return anything;
    }
  }

  /** Whether it may come to a label or a type that it doesn't name. */
  boolean isOpen() {
    return hasAnyLabel || hasAnyType;
  }

  boolean includes(Definition.Policy policy) {
    return named.tested().contains(policy.subject())
        || (policy.isOfEdges()
            ? hasAnyType || named.types().contains(policy.subject())
            : hasAnyLabel || named.labels().contains(policy.subject()));
  }

  /** Whether a policy hides something here, which a mark would show. */
  boolean isLimitedBy(Definition.Policy policy) {
    return !policy.visible().equals(Definition.Policy.PUBLIC) && includes(policy);
  }

  /** The same if any vertex that it comes to may have the policy's label as a further one. */
  boolean mayBeLimitedBy(Definition.Policy policy) {
    return new Reach(named, hasAnyLabel || !named.labels().isEmpty(), hasAnyType)
        .isLimitedBy(policy);
  }
}
