package dev.abreast.cypher.time;

import dev.abreast.model.DateTime;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.threeten.bp.zone.ZoneOffsetTransition;
import org.threeten.bp.zone.ZoneRules;
import org.threeten.bp.zone.ZoneRulesProvider;

/**
 * A fixed offset, or a named zone. The rules come with this release, in a library, and not from the
 * JDK, which may differ from node to node.
 *
 * @param name null for a fixed offset
 * @param offset the fixed offset; for a named zone, the one to prefer when a local time occurs
 *     twice
 */
@SuppressWarnings("JavaLocalDateTimeGetNano") // They go with the seconds since 1970.
record Zone(@Nullable String name, @Nullable ZoneOffset offset) {
  static final Zone UTC = new Zone(null, ZoneOffset.UTC);

  /** No zone's offset is as much as this. */
  private static final long DAY_SECONDS = 86_400;

  /** A little short of the last year that a date can have. */
  private static final long MOST_SECONDS = 31_000_000_000_000_000L;

  /** From this year on, every local time has an answer. */
  private static final int STANDARD_TIME_YEAR = 1900;

  /** The library leaves these names of UTC out of its list. */
  private static final Set<String> UTC_NAMES = Set.of("UTC", "GMT", "UT");

  private static final ZoneRules UTC_RULES = ZoneRules.of(org.threeten.bp.ZoneOffset.UTC);

  private static final Set<String> NAMES = Set.copyOf(ZoneRulesProvider.getAvailableZoneIds());

  static Zone of(DateTime time) {
    return new Zone(time.zone(), time.offset());
  }

  /** Reads {@code Z}, an offset such as {@code +01:00}, or a name such as {@code Europe/Berlin}. */
  static Zone parse(String text) {
    if (text.equalsIgnoreCase("Z") || text.startsWith("+") || text.startsWith("-")) {
      return new Zone(null, offset(text));
    }
    Zone zone = new Zone(text.replace(' ', '_'), null);
    zone.rules();
    return zone;
  }

  static ZoneOffset offset(String text) {
    if (text.length() > "+00:00:00".length()) {
      throw new DateTimeException("an offset looks like +01:00");
    }
    return ZoneOffset.of(text.toUpperCase(Locale.ROOT));
  }

  /** A stored value may name a zone that doesn't exist. */
  boolean hasRulesAt(long epochSecond) {
    return name != null
        && (NAMES.contains(name) || UTC_NAMES.contains(name))
        && Math.abs(epochSecond) < MOST_SECONDS;
  }

  /** This zone, in which a local time that occurs twice is the earlier. */
  Zone preferringEarlier() {
    // No zone ever has this offset. With none at all, times before standard time would be refused.
    return name == null ? this : new Zone(name, ZoneOffset.MAX);
  }

  /** This instant, as the zone's clocks show it. */
  DateTime at(long epochSecond, int nano) {
    ZoneOffset then =
        name == null
            ? fixed()
            : convert(rules().getOffset(org.threeten.bp.Instant.ofEpochSecond(epochSecond)));
    return new DateTime(LocalDateTime.ofEpochSecond(epochSecond, nano, then), then, name);
  }

  DateTime at(DateTime time) {
    return at(time.epochSecond(), time.local().getNano());
  }

  /**
   * The instant at which the zone's clocks show this. A time that they skip moves on by the length
   * of the gap. One that they show twice takes the preferred offset, or else the earlier.
   */
  DateTime resolve(LocalDateTime local) {
    if (name == null) {
      return new DateTime(local, fixed(), null);
    }
    if (offset == null && isLocalMeanTime(local)) {
      throw new DateTimeException(
          TemporalText.quoted(name)
              + " had no standard time in "
              + local.getYear()
              + "; give an offset such as +01:00");
    }
    org.threeten.bp.LocalDateTime same =
        org.threeten.bp.LocalDateTime.ofEpochSecond(
            local.toEpochSecond(ZoneOffset.UTC), 0, org.threeten.bp.ZoneOffset.UTC);
    // In a gap or an overlap, this is the offset before it.
    ZoneOffset chosen = convert(rules().getOffset(same));
    if (offset != null
        && rules()
            .isValidOffset(
                same, org.threeten.bp.ZoneOffset.ofTotalSeconds(offset.getTotalSeconds()))) {
      chosen = offset;
    }
    return at(local.toEpochSecond(chosen), local.getNano());
  }

  /**
   * Whether it is before the zone's first standard time. Each town then kept its own, and editions
   * of the rules differ on which town's to give.
   */
  private boolean isLocalMeanTime(LocalDateTime local) {
    if (local.getYear() >= STANDARD_TIME_YEAR || rules().isFixedOffset()) {
      return false;
    }
    ZoneOffsetTransition first = rules().getTransitions().getFirst();
    return local.toEpochSecond(convert(first.getOffsetBefore())) < first.toEpochSecond();
  }

  /** The first second after this one at which the offset changes, or {@code Long.MAX_VALUE}. */
  long nextTransition(long epochSecond) {
    ZoneOffsetTransition next = transitionAfter(epochSecond);
    return next == null ? Long.MAX_VALUE : next.toEpochSecond();
  }

  /** The same for where a gap or an overlap starts or ends, in local seconds since 1970. */
  long nextLocalEdge(long localSecond) {
    for (ZoneOffsetTransition next = transitionAfter(localSecond - DAY_SECONDS);
        next != null;
        next = transitionAfter(next.toEpochSecond())) {
      long before = next.toEpochSecond() + next.getOffsetBefore().getTotalSeconds();
      long after = next.toEpochSecond() + next.getOffsetAfter().getTotalSeconds();
      if (Math.max(before, after) > localSecond) {
        return Math.min(before, after) > localSecond
            ? Math.min(before, after)
            : Math.max(before, after);
      }
    }
    return Long.MAX_VALUE;
  }

  /** The offset of a time of day, which has no date to choose one by. */
  ZoneOffset fixed() {
    if (offset == null) {
      throw new DateTimeException(
          "a time with no date needs an offset such as +01:00, not a zone's name");
    }
    return offset;
  }

  private @Nullable ZoneOffsetTransition transitionAfter(long epochSecond) {
    return !hasRulesAt(epochSecond)
        ? null
        : rules().nextTransition(org.threeten.bp.Instant.ofEpochSecond(epochSecond));
  }

  private ZoneRules rules() {
    if (UTC_NAMES.contains(Objects.requireNonNull(name))) {
      return UTC_RULES;
    }
    if (!NAMES.contains(name)) {
      throw new DateTimeException(
          "there is no time zone "
              + TemporalText.quoted(name)
              + "; a name looks like Europe/Berlin");
    }
    return ZoneRulesProvider.getRules(name, false);
  }

  private static ZoneOffset convert(org.threeten.bp.ZoneOffset offset) {
    return ZoneOffset.ofTotalSeconds(offset.getTotalSeconds());
  }
}
