package dev.abreast.model;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Comparator;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An instant, with the offset and perhaps the zone in which it was given. It holds no zone rules,
 * so it reads the same wherever it goes. As in Cypher, one instant at two offsets is two values.
 *
 * @param zone a name such as {@code Europe/Berlin}, or null if there is only an offset
 */
@SuppressWarnings("JavaLocalDateTimeGetNano") // They go with the seconds since 1970.
public record DateTime(LocalDateTime local, ZoneOffset offset, @Nullable String zone)
    implements Comparable<DateTime> {
  private static final Pattern ZONE_NAME = Pattern.compile("[A-Za-z][A-Za-z0-9/_+-]{1,63}");

  private static final Comparator<DateTime> ORDER =
      Comparator.comparingLong(DateTime::epochSecond)
          .thenComparingInt(each -> each.local.getNano())
          .thenComparingInt(each -> each.offset.getTotalSeconds())
          .thenComparing(each -> Objects.requireNonNullElse(each.zone, ""));

  public DateTime {
    if (zone != null && !ZONE_NAME.matcher(zone).matches()) {
      throw new DateTimeException("a zone's name looks like Europe/Berlin");
    }
  }

  /** The instant in UTC. */
  public static DateTime of(Instant instant) {
    return of(instant.atOffset(ZoneOffset.UTC));
  }

  public static DateTime of(OffsetDateTime time) {
    return new DateTime(time.toLocalDateTime(), time.getOffset(), null);
  }

  public static DateTime of(ZonedDateTime time) {
    String id = time.getZone().getId();
    return new DateTime(
        time.toLocalDateTime(),
        time.getOffset(),
        time.getZone() instanceof ZoneOffset || id.contains(":") ? null : id);
  }

  /**
   * Reads what {@link #toString} writes.
   *
   * @throws DateTimeException if it is anything else, or has no offset
   */
  public static DateTime parse(String text) {
    int bracket = text.endsWith("]") ? text.indexOf('[') : -1;
    OffsetDateTime time = OffsetDateTime.parse(bracket < 0 ? text : text.substring(0, bracket));
    String zone = bracket < 0 ? null : text.substring(bracket + 1, text.length() - 1);
    return new DateTime(time.toLocalDateTime(), time.getOffset(), zone);
  }

  public long epochSecond() {
    return local.toEpochSecond(offset);
  }

  public Instant toInstant() {
    return local.toInstant(offset);
  }

  public OffsetDateTime toOffsetDateTime() {
    return local.atOffset(offset);
  }

  /** The same instant in its zone, by this JVM's rules for that zone. */
  public ZonedDateTime toZonedDateTime() {
    return toInstant().atZone(zone == null ? offset : ZoneId.of(zone));
  }

  /** By instant, then from west to east, then by the zone's name. */
  @Override
  public int compareTo(DateTime other) {
    return ORDER.compare(this, other);
  }

  /** Such as {@code 2027-01-05T14:30+01:00[Europe/Berlin]}. */
  @Override
  public String toString() {
    return toOffsetDateTime() + (zone == null ? "" : "[" + zone + "]");
  }
}
