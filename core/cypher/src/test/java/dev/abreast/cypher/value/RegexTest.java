package dev.abreast.cypher.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeout only ends a test whose compiler would never return. */
@Timeout(value = 300, threadMode = ThreadMode.SEPARATE_THREAD)
final class RegexTest {
  private static final String[] PIECES =
      ("a a ( ( ) ) (?: (?i) (?i: [ [ ] ] - - \\ \\Q \\E \\Q\\E * ? | {90} {90} {0,90} {90,} {0}"
              + " \\x{1c80} \\x{4e00} 日 [:alpha:] \\d")
          .split(" ");

  @ParameterizedTest
  @ValueSource(strings = {"((a{500})\\Q\\E{500})\\Q\\E{500}", "a{500}\\Q\\E{500}\\Q\\E{500}"})
  void anEmptyQuoteDoesNotHideARepeat(String regex) {
    assertThatThrownBy(() -> Regex.matches("a", regex)).hasMessageContaining("too large");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(?i)ᲀ",
        "(?si:\\x{01C88})",
        "(?i)[\\x{100}-\\x{FFFF}]",
        "(?i)[a-\\日]",
        "(?i)[\\\\x{4e00}-龥]"
      })
  void aFoldThatWouldNeverEndIsRefused(String regex) {
    assertThatThrownBy(() -> Regex.matches("a", regex)).hasMessageContaining("U+1C80");
  }

  @ParameterizedTest
  @CsvSource({
    "の, [\\x{3040}-\\x{3096}]",
    "ᲀ, [\\x{100}-\\x{FFFF}]",
    "A日, (?i)[a-z一-龥]+",
    "A-日, (?i)[a-z]-日",
    "1.2.3.4, '(\\d{1,3}\\.){3}\\d{1,3}'"
  })
  void ordinaryExpressionsPass(String text, String regex) {
    assertThat(Regex.matches(text, regex)).isTrue();
  }

  @Test
  void compilingCountsAsWorkOnlyOnce() {
    String regex = "(?i)[一-龥][가-힣]";
    List<Long> charges = new ArrayList<>();
    assertThat(Regex.of(regex, charges::add).matches("")).isFalse();
    assertThat(Regex.of(regex, charges::add).workToMatch("")).isZero();
    assertThat(charges).singleElement().matches(work -> work > 10_000);
  }

  @Test
  void aMalformedExpressionIsChargedAndRefusedBeforeAnyMatchIsPriced() {
    String regex = "a,b{9}" + "[".repeat(1980);
    List<Long> charges = new ArrayList<>();
    assertThatThrownBy(() -> Regex.of(regex, charges::add)).isInstanceOf(QueryError.class);
    assertThat(charges).containsExactly(Regex.workToCompile(regex));
  }

  @Test
  void aCountedRepeatCostsItsWholeLengthWhereItCanOverlapItself() {
    String text = "x".repeat(1000);
    for (String regex : List.of(".*.{999}", "(.{0,30}){30}", "(.{1,999})+", "(x|xx){140}")) {
      assertThat(Regex.of(regex).workToMatch(text)).as(regex).isGreaterThan(300_000);
    }
    for (String regex : List.of("(?s).{0,1000}", "[a-z]{999}.*")) {
      assertThat(Regex.of(regex).workToMatch(text)).as(regex).isLessThan(10_000);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'https?://.{1,1000}', https://tracking.example/loads/17/proof-of-delivery.pdf",
    "'(?i)^(http|https)://\\S{1,1000}$', https://tracking.example/loads/17/proof-of-delivery.pdf",
    "'[^@]{1,64}@[^@]{1,255}', dispatcher.number17@tidewater-freight.example",
    "'[a-z0-9._%+-]+@[a-z0-9.-]+\\.[a-z]{2,63}', dispatcher.number17@tidewater-freight.example",
    "'.+@.+[.][a-z]{2,63}', dispatcher.number17@tidewater-freight.example",
    "'([a-z-]{1,63}\\.)+[a-z]{2,63}', tracking.tidewater-freight.example",
    "'\\s*.{1,500}', the driver left the trailer at the northern gate",
    "'[A-Z]{2,3}-?.{0,500}', TWF-left-the-trailer-at-the-northern-gate"
  })
  void aLimitOnLengthCostsNoMoreThanItsOwnText(String regex, String text) {
    assertThat(Regex.of(regex).matches(text)).isTrue();
    assertThat(Regex.of(regex).workToMatch(text))
        .isEqualTo(Regex.workInFirstEdition(text, regex, true));
  }

  @ParameterizedTest
  @CsvSource({
    "'.*@.{999}', @",
    "'(?i).*k.{999}', K",
    "'.*[!-/].{999}', +",
    "'.*[^@].{999}', x",
    "'.*[]@].{999}', ]",
    "'.*\\x40.{999}', @",
    "'.*\\100.{999}', @",
    "'.*\\pL.{999}', x",
    "'.*@?.{999}', x",
    "'.*@{0}.{999}', x",
    "'.*@(?s)?.{999}', x",
    "'.*\\Q@\\E?.{999}', x",
    "'.*(@|).{999}', x",
    "'.*😀.{999}', 😀",
    "'[!-[:alpha:]*.{999}]', a",
    "'(@{2,})+.{999}', @"
  })
  void aRepeatIsChargedForEveryPlaceAtWhichTheTextEntersIt(String regex, String letter) {
    String text = letter.repeat(2000);
    assertThat(Regex.of(regex).workToMatch(text)).isGreaterThan(900_000);
  }

  @Test
  void whateverPassesTheChecksCompilesToASmallProgram() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 100_000; i++) {
      String regex =
          random
              .ints(random.nextInt(1, 12), 0, PIECES.length)
              .mapToObj(piece -> PIECES[piece])
              .collect(Collectors.joining());
      try {
        assertThat(Regex.workToCompile(regex)).as(regex).isNotNegative();
        RegexHazards.check(regex);
        assertThat(Pattern.compile(regex).programSize()).as(regex).isLessThan(8000);
        assertThat(Regex.of(regex).workToMatch("a-a")).as(regex).isNotNegative();
      } catch (QueryError | PatternSyntaxException refused) {
        // Most random text is no regular expression.
      }
    }
  }
}
