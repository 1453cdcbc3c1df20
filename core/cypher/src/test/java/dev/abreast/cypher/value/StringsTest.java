package dev.abreast.cypher.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class StringsTest {
  @Test
  void theLinearSearchAgreesWithTheJdk() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 2000; i++) {
      String text = mostlyA(random, 400);
      String part = mostlyA(random, 70);
      assertThat(Strings.indexOf(text, part, i % 50)).isEqualTo(text.indexOf(part, i % 50));
    }
  }

  @ParameterizedTest
  @CsvSource({"aXbXX,X,--", "aaa,aa,b", "abc,'',-", "'','',-", "abc,x,y"})
  void replaceAgreesWithTheJdk(String text, String search, String replacement) {
    assertThat(Strings.replace(text, search, replacement))
        .isEqualTo(text.replace(search, replacement));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ΟΔΥΣΣΕΥΣ Σ ΑΣ. Α\u0301Σ, ΑΣ'Β", "İstanbul Straße ǰ", "a𐐀𐐨", ""})
  void casesAgreeWithTheJdk(String word) {
    String text = (word + " ").repeat(100);
    assertThat(LetterCase.lower(text)).isEqualTo(text.toLowerCase(Locale.ROOT));
    assertThat(LetterCase.upper(text)).isEqualTo(text.toUpperCase(Locale.ROOT));
  }

  /** The JDK takes quadratic time on each. */
  @Test
  void casesOfLongStringsEnd() {
    int n = 4_000_000;
    assertThat(LetterCase.upper("ß".repeat(n)).length()).isEqualTo(2 * n);
    assertThat(LetterCase.lower("İ".repeat(n)).length()).isEqualTo(2 * n);
    assertThat(LetterCase.lower("Σ".repeat(n)).substring(n - 2)).isEqualTo("σς");
  }

  private static String mostlyA(SplittableRandom random, int length) {
    return random
        .ints(length, 0, 40)
        .mapToObj(n -> n == 0 ? "b" : "a")
        .collect(Collectors.joining());
  }
}
