package dev.abreast.bench.consoles;

import dev.abreast.bench.measure.Clock;
import dev.abreast.bench.measure.Sample;
import dev.abreast.bench.net.Link;
import dev.abreast.bench.net.LinkOwner;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compares what consoles hold with reads at the same revision. Its {@link ConsoleThread} owns it.
 */
final class Auditor implements Link.Owner {
  /**
   * {@code timestamp()}, a clock such as {@code date.realtime()}, or a call that defaults to now:
   * {@code date()}, {@code date({timezone: z})}, {@code date($zone)}, {@code date.truncate('day')}.
   */
  static final Pattern MAY_READ_CLOCK =
      Pattern.compile(
          """
          (?ix) timestamp | (date|time) ( \\s* \\( \\s* ( [)$] | \\{ \\s* `?timezone )
            | \\.(transaction|statement|realtime) | \\.truncate \\s* \\( [^,]* \\) )
          """);

  /** A check beyond this many is skipped, and counted. */
  private static final int MOST_WAITING = 512;

  /** How many times longer it rests than it waited for reads. */
  private static final int REST_FACTOR = 4;

  private record Check(String claim, long revision, Map<String, HeldMember> held) {}

  private final Link link;
  private final Consumer<Sample> samples;
  private final Map<Long, Check> waiting = new HashMap<>();
  private long nextId;
  private long busySinceNanos;
  private long restUntilNanos;

  Auditor(LinkOwner linkOwner, int place, Consumer<Sample> samples) {
    this.samples = samples;
    link = new Link(linkOwner, place, false, this);
  }

  Link link() {
    return link;
  }

  int waiting() {
    return waiting.size();
  }

  /** Whether to start more checks. Resting keeps costly reads from becoming the load measured. */
  boolean isRested() {
    return waiting.isEmpty() && Clock.nanos() >= restUntilNanos;
  }

  void checkPush(int console, Panels panels, long revision, Map<String, HeldMember> held) {
    read(
        panels.claimsToRead(),
        panels.toRead(),
        new Check("console %d at revision %d".formatted(console, revision), revision, held));
  }

  /** A push claims that the group was unchanged just before {@code first}, the clock apart. */
  void checkFirst(int console, Panels panels, long first, Map<String, HeldMember> before) {
    Map<String, Member> timeless = new LinkedHashMap<>(panels.toRead());
    panels
        .byText()
        .forEach((name, member) -> {
          if (MAY_READ_CLOCK.matcher(member.query()).find()) {
            timeless.remove(name);
          }
        });
    if (!timeless.isEmpty()) {
      Map<String, HeldMember> held = new HashMap<>(before);
      held.keySet().retainAll(timeless.keySet());
      String claim =
          "console %d was told first=%d, but had changed before".formatted(console, first);
      read(panels.claimsToRead(), timeless, new Check(claim, first - 1, held));
    }
  }

  private void read(
      @Nullable Map<String, @Nullable Object> claims, Map<String, Member> members, Check check) {
    if (!link.isUp() || waiting.size() >= MOST_WAITING) {
      samples.accept(new Sample.Checked(false));
      return;
    }
    if (waiting.isEmpty()) {
      busySinceNanos = Clock.nanos();
    }
    waiting.put(++nextId, check);
    Freshness at = new Freshness.Exactly(check.revision);
    link.send(
        RequestJson.encode(
            new Request.Query(nextId, members, at, Freshness.DEFAULT_WAIT_MILLIS, null, claims)));
  }

  @Override
  public void onUp() {}

  @Override
  public void onDown(long nanos) {
    waiting.values().forEach(_ -> samples.accept(new Sample.Checked(false)));
    waiting.clear();
  }

  @Override
  public void onViolation(String problem) {
    samples.accept(new Sample.Violation("a read: " + problem));
    link.leave(problem);
  }

  @Override
  public void onResponse(Response response, int bytes, long readNanos) {
    Check check = waiting.remove(response.id());
    if (check == null) {
      return;
    }
    restUntilNanos = readNanos + REST_FACTOR * (readNanos - busySinceNanos);
    samples.accept(new Sample.Checked(response instanceof Response.Result));
    if (response instanceof Response.Result result) {
      String difference = difference(check, result);
      if (difference != null) {
        samples.accept(new Sample.Violation(check.claim + ": " + difference));
      }
    } else if (response instanceof Response.Refused refused
        && refused.failure().code() == ErrorCode.BEHIND) {
      link.leave(refused.failure().message());
    }
  }

  private static @Nullable String difference(Check check, Response.Result read) {
    if (read.revision() != check.revision) {
      return "a read at that revision was served at " + read.revision();
    }
    for (var member : check.held.entrySet()) {
      MemberResult fresh = read.members().get(member.getKey());
      String difference =
          fresh == null ? "is missing from a read" : member.getValue().differenceFrom(fresh);
      if (difference != null) {
        return "member \"" + member.getKey() + "\" " + difference;
      }
    }
    return null;
  }
}
