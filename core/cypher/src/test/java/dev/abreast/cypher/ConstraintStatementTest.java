package dev.abreast.cypher;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Constraint;
import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ConstraintStatementTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          (t:Truck) require t.plate is unique;                   ~ (x:`Truck`) REQUIRE (x.`plate`) IS UNIQUE
          (t:Truck) REQUIRE (t.a, t.`b``🚚`) IS NODE KEY          ~ (x:`Truck`) REQUIRE (x.`a`, x.`b``🚚`) IS KEY
          ()-[on:ON]->() REQUIRE on.end IS NOT NULL /* since */  ~ ()-[x:`ON`]-() REQUIRE (x.`end`) IS NOT NULL
          ()<-[r:ON]-() REQUIRE r.n IS RELATIONSHIP UNIQUE       ~ ()-[x:`ON`]-() REQUIRE (x.`n`) IS UNIQUE
          (l:Load) REQUIRE l.tons IS :: float|INT                ~ (x:`Load`) REQUIRE (x.`tons`) IS :: INTEGER | FLOAT
          (l:Load) REQUIRE l.at IS TYPED ZONED  DATETIME         ~ (x:`Load`) REQUIRE (x.`at`) IS :: ZONED DATETIME
          (l:Load) REQUIRE l.tags :: LIST<STRING NOT NULL>       ~ (x:`Load`) REQUIRE (x.`tags`) IS :: LIST<STRING>
          (l:Load) REQUIRE l.state IN ['a', "b's"] AND l.n > -1  ~ (x:`Load`) REQUIRE ((x.`state` IN ['a', 'b\\'s']) AND (x.`n` > -1))
          (l:Load) REQUIRE l.n IS NULL OR l.n IS :: INTEGER      ~ (x:`Load`) REQUIRE ((x.`n` IS NULL) OR (x.`n` IS :: INTEGER))
          (l:Load) REQUIRE l.due < date('2030-01-01')            ~ (x:`Load`) REQUIRE (x.`due` < date('2030-01-01'))
          (t)<-[:ON]-(l:Load) REQUIRE l.tenant = t.tenant        ~ (a)-[x:`ON`]->(b) REQUIRE ((NOT (a:`Load`)) OR (a.`tenant` = b.`tenant`))
          (l:Load) REQUIRE COUNT{(l)<-[:ON]-()}<=1               ~ (x:`Load`) REQUIRE COUNT { (x)<-[:`ON`]-() } <= 1
          """)
  void eachSpellingHasOneTextThatReadsTheSame(String given, String text) {
    ConstraintStatement read =
        ConstraintStatement.parse("// One.\nCREATE CONSTRAINT for IF NOT EXISTS FOR " + given);
    assertThat(read.text()).isEqualTo("CREATE CONSTRAINT `for` IF NOT EXISTS FOR " + text);
    assertThat(ConstraintStatement.parse(read.text())).isEqualTo(read);
    assertThat(ConstraintStatement.parse("CREATE CONSTRAINT FOR " + given))
        .isEqualTo(ConstraintStatement.parse("CREATE CONSTRAINT FOR " + text));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '"',
      textBlock =
          """
          ON (t:T) ASSERT t.a IS UNIQUE                          ~ expected 'FOR'
          FOR (t:T) REQUIRE u.a IS UNIQUE                        ~ the pattern's variable
          FOR (t:T) REQUIRE t.a IS                               ~ end of the query
          FOR (t:T) REQUIRE t.`` IS UNIQUE                       ~ 1 to 256 bytes
          FOR (t:T) REQUIRE (t.a, t.b) IS NOT NULL               ~ expected UNIQUE or KEY
          FOR (t:T) REQUIRE t.a IS :: NUMBER                     ~ a type is one of
          FOR (t:T) REQUIRE t.a IS :: LIST<INTEGER               ~ a type is one of
          FOR (t:T) REQUIRE t.a IS :: INTEGER NOT NULL           ~ IS NOT NULL
          FOR (t:T) REQUIRE COUNT { (t)-[:ON]->() } <= 101       ~ from 0 to 100
          FOR (t:T) REQUIRE COUNT { (t)-[:ON]->() } = 1          ~ expected '<='
          FOR (t:T) REQUIRE t.a < timestamp()                    ~ cannot use the clock
          FOR (t:T) REQUIRE toLower(t.a) = t.a                   ~ cannot use toLower()
          FOR (t:T) REQUIRE EXISTS { (t)-->() }                  ~ cannot use a pattern
          FOR (t:T) REQUIRE t.a = $a                             ~ takes no parameter
          FOR (t:T) REQUIRE t.a > u.a                            ~ column 43: `u` is not defined
          FOR (t:T) REQUIRE t.a > 1; DROP CONSTRAINT a           ~ unexpected
          FOR (t:T) REQUIRE                                      ~ end of the query
          FOR (a)-[:T]-(b) REQUIRE a.n = b.n                     ~ needs a direction
          FOR (a)-[:T]->(a) REQUIRE a.n = 1                      ~ already defined
          FOR (a)-[r]->(b) REQUIRE a.n = b.n                     ~ a label or a type
          FOR ()-[t:T]-() REQUIRE (t.a, t.b) IS UNIQUE           ~ an edge's has one
          FOR (t:T) REQUIRE t.a IS UNIQUE; DROP CONSTRAINT a     ~ each statement by itself
          """)
  void aFaultIsNamed(String given, String message) {
    assertThatThrownBy(() -> ConstraintStatement.parse("CREATE CONSTRAINT " + given))
        .isInstanceOf(AbreastException.class)
        .hasMessageContaining("line 1, column")
        .hasMessageContaining(message);
  }

  @Test
  void aPathMayBeNamedConstraint() {
    assertThat(ConstraintStatement.parse("CREATE constraint = (:A)-[:T]->(:B)")).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX FOR (t:Truck) ON (t.plate)",
        "create text index names if not exists for (t:Truck) on t.name",
        "DROP INDEX names",
        "SHOW INDEXES"
      })
  void indexesBuildThemselves(String text) {
    assertThatThrownBy(() -> Cypher.parseWriting(text))
        .hasMessageContaining("indexes build themselves");
    assertThatThrownBy(() -> Cypher.parse(text)).hasMessageContaining("indexes build themselves");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          show constraints;                                              ~ 7
          SHOW ALL CONSTRAINTS WHERE size(properties) > 1 // Keys.       ~ 7
          SHOW CONSTRAINTS YIELD *                                       ~ 7
          SHOW CONSTRAINTS YIELD name, type AS kind WHERE size(kind) > 1 ~ 2
          SHOW CONSTRAINTS YIELD name RETURN count(name) AS n            ~ 1
          """)
  void aListingBecomesAQuery(String text, int columns) {
    assertThat(ConstraintListing.isAskedBy(text)).isTrue();
    assertThat(Cypher.parse(ConstraintListing.of(new Member(text), Map.of())).columns())
        .hasSize(columns);
  }

  @ParameterizedTest
  @CsvSource({
    "ALL, abcde",
    "UNIQUE, ab",
    "node uniqueness, a",
    "REL UNIQUE, b",
    "NODE KEY, c",
    "RELATIONSHIP KEY, ''",
    "EXIST, d",
    "NODE PROPERTY EXISTENCE, d",
    "PROPERTY TYPE, e"
  })
  void aListingMayAskForOneKind(String kind, String names) {
    Map<String, Constraint> all = new TreeMap<>();
    for (String rest :
        List.of(
            "a FOR (t:T) REQUIRE t.a IS UNIQUE",
            "b FOR ()-[t:T]-() REQUIRE t.a IS UNIQUE",
            "c FOR (t:T) REQUIRE t.a IS KEY",
            "d FOR (t:T) REQUIRE t.a IS NOT NULL",
            "e FOR (t:T) REQUIRE t.a IS :: STRING")) {
      var read = ConstraintStatement.parse("CREATE CONSTRAINT " + rest);
      all.put(read.name(), read.constraint());
    }
    String text = "SHOW " + kind + " CONSTRAINTS YIELD name";

    assertThat(ConstraintListing.isAskedBy(text)).isTrue();
    var rows =
        (List<?>) ConstraintListing.of(new Member(text), all).params().get("all constraints");
    assertThat(rows.stream().map(row -> (String) ((List<?>) row).getFirst()).collect(joining()))
        .isEqualTo(names);
  }
}
