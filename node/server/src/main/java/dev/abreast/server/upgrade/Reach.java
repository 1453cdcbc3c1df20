package dev.abreast.server.upgrade;

import dev.abreast.cypher.syntax.Subjects;
import dev.abreast.model.Change;
import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import java.util.regex.Pattern;

/**
 * The labels and edge types that a definition may come to.
 *
 * @param detaches whether it may delete a vertex's edges, which can have any type and any far end
 */
record Reach(Subjects named, boolean detaches) {
  /** The word may also be in a string, which errs on the safe side. */
  private static final Pattern DETACH = Pattern.compile("(?i)\\bdetach\\b");

  static Reach of(Definition definition) {
    return new Reach(
        Subjects.of(definition),
        definition instanceof Definition.Write write
            && write.commit().changes().stream()
                .anyMatch(change ->
                    change instanceof Change.Cypher(Member statement)
                        && DETACH.matcher(statement.query()).find()));
  }

  boolean hasAnyLabel() {
    return detaches || named.hasAnyLabel();
  }

  boolean hasAnyType() {
    return detaches || named.hasAnyType();
  }

  /** Whether it may come to a label or a type that it doesn't name. */
  boolean isOpen() {
    return hasAnyLabel() || hasAnyType();
  }

  boolean includes(Definition.Policy policy) {
    return named.tested().contains(policy.subject())
        || (policy.isOfEdges()
            ? hasAnyType() || named.types().contains(policy.subject())
            : hasAnyLabel() || named.labels().contains(policy.subject()));
  }

  /** Whether a policy hides something here, which a mark would show. */
  boolean isLimitedBy(Definition.Policy policy) {
    return !policy.visible().equals(Definition.Policy.PUBLIC) && includes(policy);
  }
}
