package dev.abreast.cypher.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
          Pipe 1½ inch | pipe 11 | false
          Pipe 1½ inch | 1½ pipe | true
          Pipe 1½ inch | 1/2 | true
          ¾5 | 45 | false
          10² | 102 | false
          4① | 41 | false
          40 m² of H₂O | m2 h2o | true
          C₁₂H₂₂ 10²³ | c12h22 23 | true
          Nord\u200bFracht | fracht | true
          Nord\u00adfracht | nordfracht | true
          τραγῳδία | ΤΡΑΓΩΙΔΊΑ | true
          τραγῳδία | τραγωδια | true
          ΤΡΑΓΩΙΔΊΑ | τραγῳδία | true
          ΤΡΑΓΩΔΙΑ | τραγῳδία | true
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

  @ParameterizedTest
  @ValueSource(strings = {"a", "한", "\u1112\u1161\u11ab", "ß", "e\u0301", "\uD83A\uDD22"})
  void theFirstSixtyFourCharactersOfAWordCountInAnyScript(String letter) {
    String start = letter.repeat(63);
    assertThat(Words.match(start + "1", start + "2")).isFalse();
    String word = letter.repeat(1000);
    assertThat(Words.match(word, word.toUpperCase(Locale.ROOT))).isTrue();
  }

  @Test
  void everyLetterMatchesItsOtherCases() {
    assertThat(
            IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .filter(Character::isLetter)
                .mapToObj(letter -> "a" + Character.toString(letter) + "b")
                .filter(word ->
                    !Words.match(
                        word, word.toUpperCase(Locale.ROOT) + " " + word.toLowerCase(Locale.ROOT))))
        .isEmpty();
  }
}
