package dev.abreast.server.port;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the writer names that one console's subject uses on this node in an hour. The log keeps
 * each for a day, and refuses everyone's new ones once it has too many. Safe for any thread.
 */
final class WriterQuota {
  /** A client draws one name, so this lets each of a subject's pages be loaded ten times. */
  private static final int NAMES_PER_CONNECTION = 10;

  private static final long PERIOD_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final long RETRY_MILLIS = 1000;

  private record Period(long startNanos, Map<String, Set<String>> namesBySubject) {}

  private final long mostNames;
  private volatile Period period;

  WriterQuota(int subjectConnections, long nowNanos) {
    mostNames = (long) NAMES_PER_CONNECTION * subjectConnections;
    period = new Period(nowNanos, new ConcurrentHashMap<>());
  }

  /** Counts a name, or says why not. Threads that race may each pass the limit by one. */
  @Nullable Failure admit(String subject, String writer, long nowNanos) {
    if (nowNanos - period.startNanos() > PERIOD_NANOS) {
      period = new Period(nowNanos, new ConcurrentHashMap<>());
    }
    Set<String> names =
        period.namesBySubject().computeIfAbsent(subject, _ -> ConcurrentHashMap.newKeySet(1));
    if (names.size() < mostNames) {
      names.add(writer);
    } else if (!names.contains(writer)) {
      String problem =
          "this token's subject has used its %d writer names for this hour; keep one client for many commits"
              .formatted(mostNames);
      return new Failure(ErrorCode.OVERLOADED, problem).retryAfter(RETRY_MILLIS);
    }
    return null;
  }
}
