package dev.abreast.cypher.value;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WordsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Zoë Müller-Lüdenscheidt | lud ZOE | true
          Zoe Muller | mül zoë | true
          Große Straße | strass | true
          Łódź Ørsted Æsir | lodz orst aes | true
          İSTANBUL ırmak | istan IRM | true
          ΟΔΟΣΗΜΑ | οδός | true
          Ｔｒｕｃｋ №１２ | truck | true
          東京都 | 京都 | true
          किताब | कि | true
          किताब | कत | false
          Zoë Müller | ller | false
          Zoë Müller | zoe x | false
          Zoë | zoey | false
          Zoë | ' ?! ' | true
          """)
  void eachWordOfASearchMustBeginAWordOfTheText(String text, String search, boolean matches) {
    assertThat(Words.match(text, search)).isEqualTo(matches);
  }

  @Test
  void onlyTheStartOfAHugeSearchCounts() {
    assertThat(Words.match("a", "a ".repeat(31) + "b")).isFalse();
    assertThat(Words.match("a", "a ".repeat(32) + "b")).isTrue();
    assertThat(Words.match("a".repeat(64), "a".repeat(1 << 20))).isTrue();
  }
}
