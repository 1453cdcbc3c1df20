package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.view.Spellings.Cost;
import dev.abreast.view.rewrite.Rule;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The spellings of one query give the same rows, and each rule saves the work that it is for. */
final class SpellingsTest {
  private static final Set<Rule> ALL = EnumSet.allOf(Rule.class);

  @Test
  void randomSpellingsGiveTheNaiveEvaluatorsRows() {
    for (long seed = 0; seed < 12; seed++) {
      try (var forum = new Spellings(5, true)) {
        assertThat(forum.costs(Spellings.of(seed), ALL)).isNotEmpty();
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "::",
      quoteCharacter = '`',
      textBlock =
          """
          FOLDING :: MATCH (p:Post) WHERE $topic IS NULL OR p.topic = $topic RETURN p.id
          IDIOMS :: MATCH (p:Post) WHERE any(x IN $ids WHERE p['topic'] = x) RETURN p.id
          QUANTIFIERS :: MATCH (p:Post) WHERE any(x IN $ids WHERE (p)<-[:WROTE]-(:User {id: x})) RETURN p.id
          JOINING :: MATCH (me:User {id: $me})-[:READS]->()<-[:ON]-(p:Post) WHERE (p)<-[:WROTE]-()<-[:FOLLOWS]-(me) \
          RETURN p.id ORDER BY p.at DESC LIMIT 20
          PAGES :: MATCH (p:Post) WITH p ORDER BY p.at DESC WITH collect(p {.id, .score}) AS all \
          RETURN size(all), all[$topic * 7..$topic * 7 + 7]
          PAGES :: MATCH (p:Post) WITH count(p) AS n MATCH (p:Post) RETURN n, p.id ORDER BY p.at % 97 LIMIT 5
          ANCHORING :: MATCH (p) WHERE p:Post AND p.topic = $topic RETURN p.id
          CALLS :: MATCH (p:Post) OPTIONAL MATCH (p)<-[:WROTE]-(u:User) WITH p, u WHERE u.id = $me RETURN p.id
          EARLY_CONDITIONS :: MATCH (p:Post) WITH p, p.topic AS topic WHERE topic = $topic RETURN p.id
          MERGING :: MATCH (p:Post) MATCH (p)<-[:WROTE]-(:User {id: $me}) RETURN p.id
          ALTERNATIVES :: MATCH (p:Post) WHERE p.topic = $topic OR p.echo = $topic RETURN p.id
          UNWINDING :: MATCH (p:Post) WITH collect(p) AS all UNWIND all AS x RETURN sum(x.score)
          LIST_USES :: MATCH (p:Post) WITH collect(p) AS all RETURN size([x IN all WHERE x.score > 50])
          UNUSED :: MATCH (b:Board) OPTIONAL MATCH (b)<-[:ON]-()<-[:LIKES]-() RETURN DISTINCT b.title
          RANKINGS :: MATCH (b:Board)<-[:ON]-(p) WITH b, p ORDER BY p.at DESC RETURN b.id, collect(p.id)[..3]
          RANKINGS :: MATCH (u:User)-[:WROTE]->(p) WITH u, p ORDER BY p.at DESC WITH u, head(collect(p)) AS last \
          RETURN u.id ORDER BY last.at DESC LIMIT 5
          RANKINGS :: MATCH (p:Post) RETURN max(p.at)
          EARLY_RANKING :: MATCH (p:Post) OPTIONAL MATCH (p)<-[:LIKES]-(u) WITH p, count(u) AS likes \
          RETURN p.id, likes ORDER BY p.at DESC LIMIT 5
          SEPARATE_COUNTS :: MATCH (b:Board {id: $board}) OPTIONAL MATCH (b)<-[:ON]-(p) OPTIONAL MATCH (b)<-[:READS]-(u) \
          RETURN b.id, count(DISTINCT p), count(DISTINCT u)
          LATE_TOTALS :: MATCH (p:Post) WITH count(p) AS all MATCH (p:Post) WHERE p.score > 50 RETURN all, count(p)
          LATE_KEYS :: MATCH (p:Post)-[:ON]->(b:Board) RETURN b.id, b.visits, sum(p.score)
          """)
  void aQueryCostsSeveralTimesAsMuchWithoutItsRule(Rule rule, String query) {
    Cost with = costOf(query, ALL);
    Cost without = costOf(query, EnumSet.complementOf(EnumSet.of(rule)));

    assertThat(without.over(List.of(with))).as("%s%n%s", with, without).isGreaterThan(3);
    assertThat(with.over(List.of(without))).as("%s%n%s", with, without).isLessThan(2);
  }

  private static Cost costOf(String query, Set<Rule> rules) {
    try (var forum = new Spellings(800, false)) {
      return forum.costs(List.of(query), rules).getFirst();
    }
  }
}
