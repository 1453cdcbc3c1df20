package dev.abreast.live.terms;

import dev.abreast.cypher.ConstraintListing;
import dev.abreast.cypher.Coverage;
import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.PageKeys;
import dev.abreast.cypher.Policies;
import dev.abreast.cypher.Query;
import dev.abreast.cypher.Signature;
import dev.abreast.cypher.UntypedParameters;
import dev.abreast.cypher.WriteRules;
import dev.abreast.cypher.value.ValueType;
import dev.abreast.graph.Definitions;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Who asks. It turns what a client sent into the text and parameters that are run, and every query
 * passes through it. A query is given only the claims that it reads, so callers who agree on those
 * share its view.
 *
 * @param claims those of the caller's token, which queries read as {@code $auth}
 * @param isConfined whether it is a console, which sees only what the policies allow
 */
@SuppressWarnings("ReferenceEquality") // BOUND equals ANONYMOUS.
public record Caller(Map<String, @Nullable Object> claims, boolean isConfined) {
  /** A client of a node that asks for no token. */
  public static final Caller ANONYMOUS = new Caller(Map.of(), false);

  /** The node itself, when it runs a query of a commit, which has its client's claims already. */
  public static final Caller BOUND = new Caller(Map.of(), false);

  /** The claim that lets a console send queries of its own, if it is true. */
  public static final String OWN_QUERIES = "abreast_queries";

  private static final String CLAIM_PREFIX = Query.AUTH + ".";

  /**
   * What a member or a guard runs.
   *
   * @throws AbreastException if this caller may not use it, or its text is faulty
   */
  public Member resolve(Member asked, Definitions definitions) {
    return resolve(asked, definitions, Cypher::parse);
  }

  /**
   * The console that a reader asks as, if it gives claims. A console stays itself, and {@link
   * #refuseActingAs} refuses it.
   */
  public Caller actingAs(@Nullable Map<String, @Nullable Object> others) {
    return others == null || isConfined ? this : new Caller(others, true);
  }

  /** Throws if a console gives claims of its own choice. */
  public void refuseActingAs(@Nullable Map<String, @Nullable Object> others) {
    if (others != null && isConfined) {
      throw new AbreastException(ErrorCode.FORBIDDEN, "as: a console cannot ask as another");
    }
  }

  /** Whether a member stands for the constraints that are defined. */
  public boolean listsConstraints(Member asked) {
    return !isConfined && ConstraintListing.isAskedBy(asked.query());
  }

  /** Whether it may send query text, which then sees only what the policies show. */
  public boolean isConsoleWithOwnQueries() {
    return isConfined && Objects.equals(claims.get(OWN_QUERIES), true);
  }

  /** The last revision that may have changed what a member stands for, or 0. */
  static long definedAt(Member asked, Definitions definitions) {
    return ConstraintListing.isAskedBy(asked.query())
        ? definitions.revision()
        : definitions.revisionOf(asked.name());
  }

  public Member resolve(
      Member asked, Definitions definitions, Function<Member, ? extends Signature> parser) {
    if (listsConstraints(asked)) {
      return bindText(ConstraintListing.of(asked, definitions.constraints()), parser);
    }
    String name = asked.name();
    if (name == null && !isConsoleWithOwnQueries()) {
      return bindText(asked, parser);
    }
    if (name == null && definitions.policies().isEmpty()) {
      throw new AbreastException(
          ErrorCode.FORBIDDEN, "a console's own queries need policies, and the cluster has none");
    }
    Member text =
        name == null ? withRight(asked) : find(asked, Definition.Query.class, definitions).member();
    if (name != null) {
      requireOnePageKey(name, text);
    }
    Member confined = confine(text, policiesFor(asked, definitions), useOf(asked));
    return bind(confined, parser.apply(confined), asked.params());
  }

  /** Earlier releases stored such lists, and a client can't read a named query to see the fault. */
  private static void requireOnePageKey(String name, Member text) {
    if (PageKeys.differ(text.query())) {
      throw new AbreastException(
          ErrorCode.BAD_QUERY, "\"%s\" must be defined again: %s".formatted(name, PageKeys.REMEDY));
    }
  }

  /**
   * As {@link #resolve}, for a named query that it has resolved before, for a caller of this kind
   * and by the same definitions.
   *
   * @param unbound what the parser was given then, which depends on no claim and no parameter
   */
  Member call(
      Definition definition, Member unbound, Signature query, Map<String, @Nullable Object> given) {
    requireTypes(definition, given);
    return bind(unbound, query, given);
  }

  boolean isBound() {
    return this == BOUND;
  }

  /** An own query depends on that claim, so its group ends when a token comes without it. */
  private static Member withRight(Member own) {
    Map<String, @Nullable Object> params = new LinkedHashMap<>(own.params());
    params.put(CLAIM_PREFIX + OWN_QUERIES, true);
    return own.withParams(params);
  }

  static Policies.Use useOf(Member asked) {
    return asked.name() == null ? Policies.Use.OWN : Policies.Use.NAMED;
  }

  /** Those that apply to a console's member or call. */
  public static Policies policiesFor(Member asked, Definitions definitions) {
    Definition named = asked.name() == null ? null : definitions.find(asked.name());
    return named != null && named.seesAll() ? Policies.NONE : definitions.policies();
  }

  /** Puts a query under the policies, if this is a console. */
  public Member confine(Member member, Policies policies, Policies.Use use) {
    return isConfined ? policies.applyTo(member, use) : member;
  }

  /** The definition that a call names, if it is of this kind and this caller may use it so. */
  public <T extends Definition> T find(Member call, Class<T> kind, Definitions definitions) {
    String name = String.valueOf(call.name());
    Definition found = definitions.find(name);
    if (found != null && kind.isInstance(found) && (!isConfined || found.allowsConsoles())) {
      requireCovered(found, name, definitions.policies());
      requireTypedGuards(found, name);
      requireTypes(found, call.params());
      return kind.cast(found);
    }
    String missing =
        "there is no %s named \"%s\""
            .formatted(kind == Definition.Query.class ? "query" : "write", name);
    throw isConfined
        ? new AbreastException(ErrorCode.FORBIDDEN, missing + " that allows consoles")
        : new AbreastException(ErrorCode.BAD_REQUEST, missing + "; see 'abreast define'");
  }

  /** To run it on the graph that the policies leave would make a guard hold, or lose rows. */
  private void requireCovered(Definition definition, String name, Policies policies) {
    Coverage.Gaps gaps = isConfined ? Coverage.gapsOf(definition, policies) : null;
    if (gaps != null && !gaps.isEmpty()) {
      throw new AbreastException(
          ErrorCode.FORBIDDEN, "consoles can't use \"%s\": %s".formatted(name, gaps.message()));
    }
  }

  /** {@code define} refuses such a write, but an earlier release may have stored it. */
  private void requireTypedGuards(Definition definition, String name) {
    String fault = isConfined ? UntypedParameters.faultOf(definition) : null;
    if (fault != null) {
      throw new AbreastException(
          ErrorCode.FORBIDDEN, "consoles can't use \"%s\": %s".formatted(name, fault));
    }
  }

  private static void requireTypes(Definition definition, Map<String, @Nullable Object> params) {
    definition
        .types()
        .forEach((name, type) -> {
          if (!type.allows(params.get(name))) {
            Object found = params.containsKey(name) ? ValueType.of(params.get(name)) : "missing";
            throw new AbreastException(
                ErrorCode.BAD_REQUEST,
                "params: $%s must be %s, and is %s".formatted(name, type, found));
          }
          if (holdsNan(params.get(name))) {
            throw new AbreastException(
                ErrorCode.BAD_REQUEST,
                "params: $%s must be %s, which allows no NaN".formatted(name, type));
          }
        });
  }

  /** NaN compares with nothing, so it would pass a guard as a value of the wrong type does. */
  private static boolean holdsNan(@Nullable Object value) {
    return switch (value) {
      case List<?> list -> list.stream().anyMatch(Caller::holdsNan);
      case Map<?, ?> map -> map.values().stream().anyMatch(Caller::holdsNan);
      case Double number -> number.isNaN();
      case null, default -> false;
    };
  }

  /** Gives the caller's own text the claims that it reads. */
  public Member bindText(Member asked, Function<Member, ? extends Signature> parser) {
    if (isConfined) {
      throw new AbreastException(
          ErrorCode.FORBIDDEN, "a console sends no query text; give the \"name\" of a query");
    }
    if (this == BOUND) {
      return asked;
    }
    refuseClaimsIn(asked.params());
    return asked.query().contains(Query.AUTH) ? bind(asked, parser.apply(asked), Map.of()) : asked;
  }

  /** Adds what a query reads and has no value for: claims, and parameters out of {@code given}. */
  public Member bind(Member member, Signature query, Map<String, @Nullable Object> given) {
    refuseClaimsIn(given);
    if (isConfined && query.objection() != null) {
      throw new AbreastException(
          ErrorCode.FORBIDDEN,
          "this definition is not safe for consoles; 'abreast define --check' tells an admin how to mend it");
    }
    Map<String, @Nullable Object> params = new LinkedHashMap<>(member.params());
    for (String name : query.parameterNames()) {
      if (isClaim(name)) {
        params.put(name, claim(name));
      } else if (given.containsKey(name) && !params.containsKey(name)) {
        params.put(name, given.get(name));
      }
    }
    return member.withParams(params);
  }

  /** The statement that ends a console's commit under some policies, or null if it needs none. */
  public @Nullable Member writeCheck(Policies policies) {
    WriteRules rules = isConfined ? policies.writeRules() : null;
    return rules == null ? null : rules.check(this::claim);
  }

  /** Every parameter that stands for claims and has a value for this caller. */
  public Map<String, @Nullable Object> claimParameters() {
    Map<String, @Nullable Object> params = new LinkedHashMap<>();
    params.put(Query.AUTH, claims);
    claims.forEach((name, value) -> params.put(CLAIM_PREFIX + name, value));
    return params;
  }

  /** Whether the claims that a resolved member was given are also this caller's. */
  public boolean agreesWith(Member resolved) {
    return this == BOUND
        || resolved.params().entrySet().stream()
            .allMatch(given ->
                !isClaim(given.getKey())
                    || Objects.equals(given.getValue(), claim(given.getKey())));
  }

  /**
   * A member's result as a console sees it. A query's error may quote a value that it doesn't
   * return.
   */
  public static MemberResult withoutCause(MemberResult result) {
    return result instanceof Failure failure && failure.code() == ErrorCode.QUERY_FAILED
        ? new Failure(
            failure.code(), "the query fails on the data; a token with the role read is told why")
        : result;
  }

  /** Throws if parameters that a client or a definition gives would pose as claims. */
  public static void refuseClaimsIn(Map<String, @Nullable Object> params) {
    for (String name : params.keySet()) {
      if (Query.isClaim(name)) {
        throw new AbreastException(
            ErrorCode.BAD_REQUEST, "params: $auth holds the token's claims, and cannot be given");
      }
    }
  }

  /** Whether a parameter stands for all claims, or for one. */
  public static boolean isClaim(String parameter) {
    return Query.isClaim(parameter) && !parameter.equals(Policies.PARAMETER);
  }

  private @Nullable Object claim(String parameter) {
    return parameter.equals(Query.AUTH)
        ? claims
        : claims.get(parameter.substring(CLAIM_PREFIX.length()));
  }
}
