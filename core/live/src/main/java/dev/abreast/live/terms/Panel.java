package dev.abreast.live.terms;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.Definitions;
import dev.abreast.model.Member;
import dev.abreast.view.terms.ViewKey;
import java.util.Objects;

/**
 * A member with its name, and the view that serves it.
 *
 * @param member the text and parameters that are run
 * @param asked what the client sent
 * @param definedAt the revision of the definition that gave the text, or 0
 * @param policiesAt that of the policies
 * @param isConfined whether it was resolved for a console
 */
public record Panel(
    String name,
    Member member,
    ViewKey key,
    Member asked,
    long definedAt,
    long policiesAt,
    boolean isConfined) {
  /** Whether resolving it again would give the same. */
  boolean isCurrent(Caller caller, Definitions definitions) {
    return definedAt == Caller.definedAt(asked, definitions)
        && isConfined == caller.isConfined()
        && caller.agreesWith(member)
        && (!isConfined || hasPoliciesOf(definitions));
  }

  private boolean hasPoliciesOf(Definitions definitions) {
    return policiesAt == definitions.policiesRevision()
        && Objects.equals(
            Policies.parameterOf(member),
            Caller.policiesFor(asked, definitions).parameter(Caller.useOf(asked)));
  }
}
