package dev.abreast.model;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Period;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An amount of time. Months and days are kept apart from seconds, since their lengths vary.
 *
 * @param nanos from 0 to 999,999,999, and added to the seconds even if those are negative
 */
public record IsoDuration(long months, long days, long seconds, int nanos)
    implements Comparable<IsoDuration> {
  public static final IsoDuration ZERO = new IsoDuration(0, 0, 0, 0);

  private static final int NANO_DIGITS = 9;
  private static final BigDecimal DAY_SECONDS = BigDecimal.valueOf(86_400);

  /** The mean of the Gregorian calendar, by which a fraction of a month becomes days. */
  private static final BigDecimal MONTH_SECONDS = BigDecimal.valueOf(2_629_746);

  private static final Pattern UNITS =
      Pattern.compile(
          "([+-]?)P(?=.)(?:#Y)?(?:#M)?(?:#W)?(?:#D)?(?:T(?=.)(?:#H)?(?:#M)?(?:#S)?)?"
              .replace("#", "([+-]?\\d{1,19}(?:[.,]\\d{1,9})?)"),
          Pattern.CASE_INSENSITIVE);

  /** The groups are those of {@link #UNITS}, with an empty one for the weeks. */
  private static final Pattern LIKE_A_DATE =
      Pattern.compile(
          "([+-]?)P(\\d{4})-?(\\d\\d)()-?(\\d\\d)(?:T(\\d\\d):?(\\d\\d):?(\\d\\d(?:[.,]\\d{1,9})?))?");

  private static final Comparator<IsoDuration> ORDER =
      Comparator.comparing(IsoDuration::meanSeconds)
          .thenComparingLong(IsoDuration::months)
          .thenComparingLong(IsoDuration::days);

  public IsoDuration {
    if (nanos < 0 || nanos > 999_999_999) {
      throw new DateTimeException(
          "a duration's nanoseconds are from 0 to 999,999,999, not " + nanos);
    }
  }

  public static IsoDuration of(Duration duration) {
    return new IsoDuration(0, 0, duration.getSeconds(), duration.getNano());
  }

  @SuppressWarnings("JavaPeriodGetDays") // The months are taken too.
  public static IsoDuration of(Period period) {
    return new IsoDuration(period.toTotalMonths(), period.getDays(), 0, 0);
  }

  /**
   * These amounts over a divisor. A fraction of a month or a day goes to the smaller units, and one
   * of a nanosecond is dropped.
   *
   * @throws ArithmeticException if a part doesn't fit in 64 bits, or the divisor is 0
   */
  public static IsoDuration of(
      BigDecimal months, BigDecimal days, BigDecimal seconds, BigDecimal divisor) {
    BigDecimal[] ofMonths = months.divideAndRemainder(divisor);
    BigDecimal[] ofDays =
        ofMonths[1]
            .multiply(MONTH_SECONDS)
            .add(days.multiply(DAY_SECONDS))
            .divideAndRemainder(divisor.multiply(DAY_SECONDS));
    BigDecimal rest = ofDays[1].add(seconds).divide(divisor, NANO_DIGITS, RoundingMode.DOWN);
    BigDecimal whole = rest.setScale(0, RoundingMode.FLOOR);
    return new IsoDuration(
        ofMonths[0].longValueExact(),
        ofDays[0].longValueExact(),
        whole.longValueExact(),
        rest.subtract(whole).movePointRight(NANO_DIGITS).intValueExact());
  }

  /**
   * Reads ISO 8601, such as {@code P1Y2M3DT4H5M6.5S}. Any part may have a sign or a fraction.
   *
   * @throws DateTimeException if it is anything else
   */
  public static IsoDuration parse(String text) {
    Matcher parts = UNITS.matcher(text);
    if (!parts.matches() && !parts.usePattern(LIKE_A_DATE).matches()) {
      throw new DateTimeException("a duration looks like P1DT2H30M");
    }
    try {
      return of(
          amount(parts, 2, 12).add(amount(parts, 3, 1)),
          amount(parts, 4, 7).add(amount(parts, 5, 1)),
          amount(parts, 6, 3600).add(amount(parts, 7, 60)).add(amount(parts, 8, 1)),
          BigDecimal.valueOf(text.startsWith("-") ? -1 : 1));
    } catch (ArithmeticException e) {
      throw new DateTimeException("the duration is too long", e);
    }
  }

  private static BigDecimal amount(Matcher parts, int group, int factor) {
    String digits = parts.group(group);
    return digits == null || digits.isEmpty()
        ? BigDecimal.ZERO
        : new BigDecimal(digits.replace(',', '.')).multiply(BigDecimal.valueOf(factor));
  }

  /** The seconds with the nanoseconds, and without the months and days. */
  public BigDecimal exactSeconds() {
    return BigDecimal.valueOf(seconds).add(BigDecimal.valueOf(nanos, NANO_DIGITS));
  }

  /** Its length in seconds, if every day had 24 hours and every month the mean length. */
  public BigDecimal meanSeconds() {
    return MONTH_SECONDS
        .multiply(BigDecimal.valueOf(months))
        .add(DAY_SECONDS.multiply(BigDecimal.valueOf(days)))
        .add(exactSeconds());
  }

  /** By {@link #meanSeconds}, and then by months and days. */
  @Override
  public int compareTo(IsoDuration other) {
    return months == other.months && days == other.days
        ? seconds != other.seconds
            ? Long.compare(seconds, other.seconds)
            : Integer.compare(nanos, other.nanos)
        : ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    BigDecimal[] ofHours = exactSeconds().divideAndRemainder(BigDecimal.valueOf(3600));
    BigDecimal[] ofMinutes = ofHours[1].divideAndRemainder(BigDecimal.valueOf(60));
    String date = part(months / 12, "Y") + part(months % 12, "M") + part(days, "D");
    String time = part(ofHours[0], "H") + part(ofMinutes[0], "M") + part(ofMinutes[1], "S");
    return equals(ZERO) ? "PT0S" : "P" + date + (time.isEmpty() ? "" : "T" + time);
  }

  private static String part(long amount, String unit) {
    return amount == 0 ? "" : amount + unit;
  }

  private static String part(BigDecimal amount, String unit) {
    return amount.signum() == 0 ? "" : amount.stripTrailingZeros().toPlainString() + unit;
  }
}
