package dev.abreast.live.terms;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Signature;
import dev.abreast.graph.Definitions;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Cache;
import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import dev.abreast.view.Planner;
import dev.abreast.view.terms.ViewKey;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns the members that clients send into panels. What follows from a name or a text is worked out
 * once for each kind of caller, and kept until the definitions change. So a later member only has
 * its values checked and bound. Any thread may call it.
 */
public final class Resolver {
  private static final int FEW_PARAMETERS = 16;

  private static final int BYTES_AN_ENTRY = 512;
  private static final int BYTES_A_PARAMETER = 96;

  private final Planner planner;
  private final Supplier<Definitions> newest;
  private final long limitBytes;
  private volatile Generation generation;

  private record Generation(Definitions definitions, Cache<Request, Prepared> prepared) {}

  /** All that a member's text depends on, besides the definitions. */
  private record Request(String nameOrText, int kind) implements Comparable<Request> {
    static Request of(Member asked, Caller caller) {
      int rights =
          caller.isConsoleWithOwnQueries() ? 3 : caller.isConfined() ? 2 : caller.isBound() ? 1 : 0;
      String name = asked.name();
      return name == null ? new Request(asked.query(), rights) : new Request(name, ~rights);
    }

    @Override
    public int compareTo(Request other) {
      return kind == other.kind ? nameOrText.compareTo(other.nameOrText) : kind - other.kind;
    }

    // These two are hot, and the generated ones go through method handles that often stay calls.

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Request that
          && kind == that.kind
          && nameOrText.equals(that.nameOrText);
    }

    @Override
    public int hashCode() {
      return nameOrText.hashCode() + kind;
    }
  }

  /**
   * A name or a text that one kind of caller may use.
   *
   * @param bare the member as such a caller sends it, with no parameters
   * @param definition that of the name, or null for a text
   * @param unbound the query under its policies, or null for a text that is run as it is sent
   * @param signature that of that query
   */
  private record Prepared(
      Member bare,
      @Nullable Definition definition,
      @Nullable Member unbound,
      @Nullable Signature signature,
      Panel.Provenance provenance) {}

  /** It keeps about so many bytes, and only for the {@code newest} definitions. */
  public Resolver(Planner planner, Supplier<Definitions> newest, long limitBytes) {
    this.planner = planner;
    this.newest = newest;
    this.limitBytes = limitBytes;
    generation = new Generation(Definitions.NONE, new Cache<>(limitBytes));
  }

  /** Resolves all members of a group, as {@link #resolve(String, Member, Caller, Definitions)}. */
  public Roster resolve(Map<String, Member> members, Caller caller, Definitions definitions) {
    List<Panel> panels = new ArrayList<>(members.size());
    members.forEach((name, sent) -> panels.add(resolve(name, sent, caller, definitions)));
    return new Roster(panels);
  }

  /**
   * Resolves, parses and checks a member.
   *
   * @throws AbreastException that names it, if it is faulty
   */
  public Panel resolve(String name, Member sent, Caller caller, Definitions definitions) {
    try {
      Cache<Request, Prepared> cache = caller.listsConstraints(sent) ? null : cacheOf(definitions);
      Request request = Request.of(sent, caller);
      Prepared prepared = cache == null ? null : cache.get(request);
      if (prepared == null) {
        prepared = prepare(sent, caller, definitions);
        if (cache != null) {
          cache.put(request, prepared, weigh(request, prepared));
        }
      }
      Member asked = compact(sent, prepared.bare);
      Member member = bind(asked, prepared, caller, definitions);
      return new Panel(
          Identifier.of(name), member, planner.key(member), asked, prepared.provenance);
    } catch (RuntimeException e) {
      throw new AbreastException(Refusals.inMember(name, Refusals.of(e)));
    }
  }

  /**
   * The same if that takes only a moment, and otherwise null. That is so if the member needs
   * parsing or rewriting, is faulty, or has values that don't pass {@code isSmall}.
   */
  public @Nullable Panel resolveIfQuick(
      String name, Member sent, Caller caller, Definitions definitions, Predicate<Member> isSmall) {
    Cache<Request, Prepared> cache = cacheOf(definitions);
    Prepared prepared = cache == null ? null : cache.get(Request.of(sent, caller));
    if (prepared == null) {
      return null;
    }
    try {
      Member asked = compact(sent, prepared.bare);
      Member member = bind(asked, prepared, caller, definitions);
      ViewKey key = isSmall.test(member) ? planner.knownKey(member) : null;
      return key == null
          ? null
          : new Panel(Identifier.of(name), member, key, asked, prepared.provenance);
    } catch (RuntimeException faulty) {
      return null;
    }
  }

  /** Null for definitions that have been replaced. */
  @SuppressWarnings("ReferenceEquality") // They are made anew only when they change.
  private @Nullable Cache<Request, Prepared> cacheOf(Definitions definitions) {
    Generation known = generation;
    if (known.definitions != definitions && definitions == newest.get()) {
      known = new Generation(definitions, new Cache<>(limitBytes));
      generation = known;
    }
    return known.definitions == definitions ? known.prepared : null;
  }

  private static Prepared prepare(Member sent, Caller caller, Definitions definitions) {
    record Parsed(Member unbound, Signature signature) {}
    List<Parsed> parsed = new ArrayList<>(1);
    Member resolved =
        caller.resolve(
            sent,
            definitions,
            unbound -> {
              parsed.add(new Parsed(unbound, Cypher.parse(unbound).detached()));
              return parsed.getLast().signature;
            });
    String name = sent.name();
    // Nodes may narrow the policies differently, with the same results.
    String policies =
        caller.isConfined()
            ? Caller.policiesFor(sent, definitions).forAnyGraph().parameter(Caller.useOf(sent))
            : null;
    Parsed query = parsed.isEmpty() ? null : parsed.getLast();
    return new Prepared(
        new Member(sent.query(), Map.of(), name),
        name == null ? null : definitions.find(name),
        name == null || query == null ? null : query.unbound,
        query == null ? null : query.signature,
        new Panel.Provenance(
            Caller.definedAt(sent, definitions),
            definitions.policiesRevision(),
            caller.isConfined(),
            Digest.NONE.followedBy(Arrays.asList(resolved.query(), policies))));
  }

  private static int weigh(Request request, Prepared prepared) {
    int parameters =
        (prepared.signature == null ? 0 : prepared.signature.parameterNames().size())
            + (prepared.unbound == null ? 0 : prepared.unbound.params().size());
    return BYTES_AN_ENTRY + 2 * request.nameOrText.length() + BYTES_A_PARAMETER * parameters;
  }

  @SuppressWarnings("ReferenceEquality") // A text that reads no claim is run as it is sent.
  private static Member bind(
      Member asked, Prepared prepared, Caller caller, Definitions definitions) {
    Member member =
        prepared.definition != null && prepared.unbound != null
            ? caller.call(
                prepared.definition,
                prepared.unbound,
                requireNonNull(prepared.signature),
                asked.params())
            : caller.resolve(asked, definitions, _ -> requireNonNull(prepared.signature));
    return member == asked ? asked : compact(member, member);
  }

  /** A member lasts as long as its group, and many others have the same text and names. */
  private static Member compact(Member member, Member shared) {
    Map<String, @Nullable Object> params = member.params();
    if (params.isEmpty()) {
      return shared;
    }
    if (params.size() <= FEW_PARAMETERS) {
      Map<String, @Nullable Object> few = new Object2ObjectArrayMap<>(params.size());
      params.forEach((name, value) -> few.put(Identifier.of(name).text(), value));
      params = few;
    }
    return shared.withParams(params);
  }
}
