package dev.abreast.live.budget;

import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.protocol.Request;
import dev.abreast.view.eval.Sizes;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The memory that the requests of open groups and reads take, which no limit on their number
 * bounds. Any thread may call it.
 */
public final class RequestMemory {
  /** Larger requests may not use the last quarter, so that they cannot shut out the others. */
  private static final long SMALL_BYTES = 64 << 10;

  private static final long OBJECT_BYTES = 32;

  /** In the map that was decoded, and in the copy that a view is known by. */
  private static final long ENTRY_BYTES = 96;

  private final long limitBytes;
  private final AtomicLong totalBytes = new AtomicLong();

  public RequestMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * All that a request holds. The patterns name every field, so a new one can't be added without
   * being weighed.
   */
  public static long weigh(Request request) {
    return switch (request) {
      case Request.Query(
              long _,
              var members,
              Freshness _,
              long _,
              String cluster,
              var as,
              Request.Page _) ->
          weigh(members) + weighIfGiven(cluster) + weighIfGiven(as);
      case Request.Explain(long _, var members, var as) -> weigh(members) + weighIfGiven(as);
      case Request.Subscribe(
              long _,
              var members,
              long _,
              long _,
              long _,
              String fingerprint,
              long _,
              long _) ->
          weigh(members) + weighIfGiven(fingerprint);
      case Request.Modify(long _, var set, var drop, var skipped) ->
          weigh(set) + weighValue(drop) + weigh(skipped);
      case Request.Invalid(long _, String op, Failure failure) ->
          weighValue(op) + weighValue(failure.message());
      case Request.Sync _,
          Request.Unsubscribe _,
          Request.Changes _,
          Request.Leave _,
          Request.Auth _,
          Request.Commit _ ->
          throw new IllegalArgumentException("no group or read keeps " + request.getClass());
    };
  }

  private static long weighIfGiven(@Nullable Object value) {
    return value == null ? 0 : weighValue(value);
  }

  /** Members with their names. */
  public static long weigh(Map<String, Member> members) {
    return weighValue(members.keySet()) + weigh(members.values());
  }

  public static long weigh(Collection<Member> members) {
    long bytes = 0;
    for (Member member : members) {
      bytes +=
          weighValue(member.query()) + weighIfGiven(member.name()) + weighValue(member.params());
    }
    return bytes;
  }

  public static long weighValue(@Nullable Object value) {
    long inside = 0;
    if (value instanceof String text) {
      inside = Math.max(2L * text.length(), Sizes.ofChars(text));
    } else if (value instanceof Map<?, ?> map) {
      inside = ENTRY_BYTES * map.size() + weighValue(map.keySet()) + weighValue(map.values());
    } else if (value instanceof Collection<?> elements) {
      for (Object element : elements) {
        inside += weighValue(element);
      }
    }
    return OBJECT_BYTES + inside;
  }

  /** Takes room if there is some. A request that is alone always fits. */
  public boolean reserve(long bytes) {
    return reserve(bytes, 0);
  }

  /** The same for a client that holds some already, which counts toward what is large. */
  public boolean reserve(long bytes, long heldBytes) {
    return reserveWithin(bytes, bytes + heldBytes > SMALL_BYTES ? limitBytes / 4 * 3 : limitBytes);
  }

  /** The same for the guards of a commit, which may go a quarter past what clients can fill. */
  public boolean reserveForGuards(long bytes) {
    return reserveWithin(bytes, limitBytes / 4 * 5);
  }

  private boolean reserveWithin(long bytes, long room) {
    long before = totalBytes.getAndAdd(bytes);
    if (before > 0 && before + bytes > room) {
      release(bytes);
      return false;
    }
    return true;
  }

  /** Whether a console's subject that holds so much may take more. */
  public boolean isWithinShare(long heldBytes) {
    return Shares.allows(heldBytes, Math.max(0, limitBytes - bytes()));
  }

  public void release(long bytes) {
    totalBytes.addAndGet(-bytes);
  }

  public long bytes() {
    return totalBytes.get();
  }
}
