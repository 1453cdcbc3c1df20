package dev.abreast.live.terms;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.Definitions;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.view.terms.ViewKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A member with its name, and the view that serves it. Any thread may use it. */
public final class Panel {
  final Identifier name;
  private final Member member;
  private final ViewKey key;
  private final Member asked;
  private final Provenance provenance;
  private final @Nullable Fault fault;

  /** Null until a fingerprint needs it, which that of a read never does. */
  private @Nullable Digest digest;

  /**
   * How a text came about. The panels of one name or text share it.
   *
   * @param definedAt the revision of the definition that gave the text, or 0
   * @param policiesAt that of the policies
   * @param isConfined whether it was resolved for a console
   * @param digest that of the text, and of a console's policies
   */
  record Provenance(long definedAt, long policiesAt, boolean isConfined, Digest digest) {}

  /** Why a member has no rows, and for which caller and definitions that holds. */
  record Fault(Failure failure, BiPredicate<Caller, Definitions> isCurrent) {}

  Panel(Identifier name, Member member, ViewKey key, Member asked, Provenance provenance) {
    this(name, member, key, asked, provenance, null);
  }

  Panel(
      Identifier name,
      Member member,
      ViewKey key,
      Member asked,
      Provenance provenance,
      @Nullable Fault fault) {
    this.fault = fault;
    this.name = name;
    this.member = member;
    this.key = key;
    this.asked = asked;
    this.provenance = provenance;
  }

  public String name() {
    return name.text();
  }

  /** The text and parameters that are run. */
  public Member member() {
    return member;
  }

  public ViewKey key() {
    return key;
  }

  /** What the client sent. */
  public Member asked() {
    return asked;
  }

  /** What it shows in place of its view's rows, if it is one of the {@link FailedPanels}. */
  public @Nullable Failure failure() {
    return fault == null ? null : fault.failure;
  }

  /** Whether it was resolved for a console. */
  public boolean isConfined() {
    return provenance.isConfined;
  }

  /** Of its name, and of all that decides its result besides the revision. */
  Digest digest() {
    Digest known = digest;
    if (known == null) {
      Map<String, @Nullable Object> params = member.params();
      if (isConfined() && params.containsKey(Policies.PARAMETER)) {
        params = new HashMap<>(params);
        params.remove(Policies.PARAMETER);
      }
      known = provenance.digest.followedBy(List.of(name(), params));
      digest = known;
    }
    return known;
  }

  /** Whether resolving it again would give the same. */
  boolean isCurrent(Caller caller, Definitions definitions) {
    if (fault != null) {
      return fault.isCurrent.test(caller, definitions);
    }
    return provenance.definedAt == Caller.definedAt(asked, definitions)
        && isConfined() == caller.isConfined()
        && caller.agreesWith(member)
        && (!isConfined() || hasPoliciesOf(definitions));
  }

  private boolean hasPoliciesOf(Definitions definitions) {
    return provenance.policiesAt == definitions.policiesRevision()
        && Objects.equals(
            Policies.parameterOf(member),
            Caller.policiesFor(asked, definitions).parameter(Caller.useOf(asked)));
  }
}
