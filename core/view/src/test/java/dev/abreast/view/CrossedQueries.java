package dev.abreast.view;

import dev.abreast.cypher.Cypher;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Member;
import dev.abreast.oracle.RandomPolicies;
import dev.abreast.oracle.RandomQueries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Draws from every generator of queries, and adds what each leaves out: permissions, the clock,
 * conditions that an index answers, one parameter in several places, and a query around it all.
 */
final class CrossedQueries {
  private static final Grammar RULES = new Grammar("/rewrites/rules.txt");
  private static final Grammar CROSSINGS = new Grammar("/rewrites/crossings.txt", RULES);
  private static final List<String> CONDITIONS = List.of("claimed", "timed", "indexed");
  private static final Map<String, Object> CLAIMS =
      Map.of("auth.n", 1L, "auth.ns", List.of(0L, 1L, 3L), "auth.id", 0L);
  private static final List<Object> VALUES =
      Arrays.asList(null, null, 0L, 1L, 1L, 2L, 1.0, "a", "", true);
  private static final List<Object> LISTS =
      Arrays.asList(
          null, List.of(), List.of(0L, 2L, 2L), List.of(0L, 1L, 3L), Arrays.asList(1.0, null, "a"));

  private static final Pattern PLAIN_VERTEX =
      Pattern.compile(
          "(?<!\\w|CALL )\\(((\\w+)(:\\w+)?)\\)(?=[-<,]| (WHERE|MATCH|OPTIONAL|RETURN|WITH))");
  private static final Pattern PLAIN_EDGE = Pattern.compile("-\\[(\\w*)(:\\w+)]-");
  private static final Pattern CLAUSE =
      Pattern.compile(
          "(?<!OPTIONAL |STARTS |ENDS )\\b(WHERE|RETURN|WITH|OPTIONAL MATCH|MATCH|UNWIND) ");
  private static final Pattern DIGIT = Pattern.compile("(?<=([=:<>/+]|LIMIT|SKIP) )\\d(?![\\w.'])");
  private static final Pattern COMPARED_DIGIT = Pattern.compile("(?<=[=:<>] )\\d(?![\\w.'])");

  private final Random random;
  private final List<List<Supplier<Member>>> generators;

  CrossedQueries(long seed, RandomPolicies policies) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    var queries = new RandomQueries(seed);
    List<Supplier<Member>> coded =
        List.of(
            queries::next,
            queries::nextOfPanels,
            queries::nextOfPaths,
            queries::nextOfChains,
            queries::nextOfSemiJoins,
            queries::nextOfTerms,
            queries::nextOfShortcuts,
            queries::nextOfFirstEdges,
            queries::nextOfTimes,
            queries::nextOfClockCalls,
            new ChainQueries(seed)::next,
            policies::nextLikeAPolicy);
    generators = List.of(coded, sectionsOf(RULES), sectionsOf(CROSSINGS));
  }

  /** Sections of whole queries are named in capitals. */
  private List<Supplier<Member>> sectionsOf(Grammar grammar) {
    return grammar.sections.keySet().stream()
        .filter(name -> name.matches("[A-Z_]+"))
        .<Supplier<Member>>map(name -> () -> new Member(grammar.draw(name, random)))
        .toList();
  }

  /** A valid query. Changes to the text are blind, so it draws until the checker accepts one. */
  Member next() {
    Member plain = Grammar.pick(Grammar.pick(generators, random), random).get();
    String text = random.nextInt(4) == 0 ? plain.query() : varied(plain.query());
    text = random.nextInt(5) < 2 ? new NestedQueries(CROSSINGS, random).around(text) : text;
    Map<String, Object> arguments = new HashMap<>();
    arguments.put("p", Grammar.pick(VALUES, random));
    arguments.put("q", Grammar.pick(VALUES, random));
    arguments.put("l", Grammar.pick(LISTS, random));
    arguments.put("k", random.nextLong(4));
    arguments.put("form", new HashMap<>(arguments));
    arguments.putAll(plain.params());
    try {
      arguments.keySet().retainAll(Cypher.parse(text).parameterNames());
    } catch (AbreastException _) {
      return next();
    }
    arguments.putAll(CLAIMS);
    return new Member(text, arguments);
  }

  private String varied(String query) {
    List<String> kinds = new ArrayList<>(CONDITIONS);
    kinds.removeIf(_ -> random.nextInt(5) >= 2);
    String text = kinds.isEmpty() ? query : withConditions(query, kinds);
    if (random.nextInt(3) == 0) {
      text = replaceSome(text, DIGIT, 2, _ -> "$k");
    }
    if (random.nextInt(3) == 0) {
      text = replaceSome(text, COMPARED_DIGIT, 2, _ -> CROSSINGS.draw("operand", random));
    }
    text = random.nextInt(3) == 0 ? text.replaceAll("\\.[mf]\\b", ".n") : text;
    return random.nextInt(3) == 0 ? text.replace("6 / ", "6 * ") : text;
  }

  private String withConditions(String query, List<String> kinds) {
    Function<String, String> test =
        name -> CROSSINGS.drawFor(Grammar.pick(kinds, random), name, random);
    Function<String, String> ofVertex =
        name ->
            kinds.contains("claimed") && random.nextInt(3) == 0
                ? CROSSINGS.drawFor("permission", name, random)
                : test.apply(name);
    String text =
        replaceSome(
            query,
            PLAIN_VERTEX,
            4,
            found -> "(%s WHERE %s)".formatted(found.group(1), ofVertex.apply(found.group(2))));
    text =
        replaceSome(
            text,
            PLAIN_EDGE,
            6,
            found -> {
              String name = found.group(1).isEmpty() ? "e" + found.start() : found.group(1);
              return "-[%s%s WHERE %s]-".formatted(name, found.group(2), test.apply(name));
            });
    return withLateConditions(text, ofVertex);
  }

  /** Tests vertices that earlier clauses have found. */
  private String withLateConditions(String query, Function<String, String> test) {
    return replaceSome(
        query,
        CLAUSE,
        16,
        found -> {
          List<String> earlier = NestedQueries.verticesIn(query.substring(0, found.start()));
          if (earlier.isEmpty()) {
            return found.group();
          }
          String vertex = Grammar.pick(earlier, random);
          if (found.group(1).equals("WHERE")) {
            return "WHERE " + test.apply(vertex) + " AND ";
          }
          String clause =
              random.nextBoolean()
                  ? "WITH * WHERE " + test.apply(vertex)
                  : CROSSINGS.drawFor("meetsUser", vertex, random);
          return clause + " " + found.group();
        });
  }

  private String replaceSome(
      String text, Pattern pattern, int oneIn, Function<MatchResult, String> change) {
    return pattern
        .matcher(text)
        .replaceAll(found ->
            Matcher.quoteReplacement(
                random.nextInt(oneIn) == 0 ? change.apply(found) : found.group()));
  }
}
