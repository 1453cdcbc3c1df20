package dev.abreast.live.console;

import dev.abreast.live.cut.Cut;
import dev.abreast.live.cut.Version;
import dev.abreast.live.push.Encodings;
import dev.abreast.live.terms.Caller;
import dev.abreast.live.terms.Refusals;
import dev.abreast.live.terms.Roster;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import dev.abreast.model.Rows;
import dev.abreast.protocol.MemberJson;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.PushWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a console holds of one group, and the push that takes it from there to a cut. */
final class Cursor {
  /** More than the header of any push. */
  private static final int HEADER_BYTES = 512;

  private static final byte[] NO_ROW = MemberJson.encode(new Rows(List.of(), List.of()));
  private static final byte[] SOME_ROW = MemberJson.encode(new Rows(List.of(), List.of(List.of())));

  private final long id;

  /** As {@link Console#rowlessMembers}. */
  private final Set<String> rowless;

  private Roster roster;

  /** The members' names as JSON, since reaching them through the roster costs four cache misses. */
  private byte[][] names;

  private String fingerprint;

  /** Of the last push, or of the one that a resume names, or {@link Protocol#NONE}. */
  private long revision;

  /** By slot, null for a member that must go whole. Without the array, a snapshot is next. */
  private @Nullable Version @Nullable [] versions;

  /** Whether the console holds this roster at {@link #revision}, as far as anyone can tell. */
  private boolean inStep;

  /** While it is not in step, what it holds is known to be right before this revision. */
  private long outdatedFrom;

  private long modifies;
  private boolean modified;

  /**
   * Makes the cursor of a new subscription.
   *
   * @param resumes whether the console holds this roster at {@code after}
   * @param recalled what it holds then, if that was worked out
   */
  Cursor(
      long id,
      Roster roster,
      String fingerprint,
      long after,
      boolean resumes,
      @Nullable Version @Nullable [] recalled,
      Set<String> rowless) {
    this.id = id;
    this.rowless = rowless;
    this.roster = roster;
    names = roster.namesAsJson();
    this.fingerprint = fingerprint;
    revision = after;
    inStep = resumes;
    versions = recalled;
  }

  Roster roster() {
    return roster;
  }

  long revision() {
    return revision;
  }

  long readAhead() {
    return (long) names.length + (versions == null ? 0 : versions.length);
  }

  /** Whether the console needs a push even if the data stays as it is. */
  boolean isOwedPush() {
    return !inStep;
  }

  /** Whether a modify waits for the push that carries it out. */
  boolean isModified() {
    return modified;
  }

  /**
   * Work that any thread may do, which throws {@code too_large} unless some members fit one push
   * whole.
   */
  Runnable sizeCheck(Roster some, Cut cut) {
    return () -> encode(some, some.namesAsJson(), null, cut, new byte[some.size()][]);
  }

  /** Accepts a modify, which the next push carries out. */
  void modify(Roster next, String nextFingerprint) {
    if (versions != null) {
      int[] old = next.slotsIn(roster);
      @Nullable Version[] kept = new Version[next.size()];
      for (int slot = 0; slot < next.size(); slot++) {
        kept[slot] = old[slot] < 0 ? null : versions[old[slot]];
      }
      versions = kept;
    }
    roster = next;
    names = next.namesAsJson();
    fingerprint = nextFingerprint;
    modifies++;
    modified = true;
    inStep = false;
    outdatedFrom = 0;
  }

  /**
   * Takes the same members with another meaning, or failure. A snapshot is next, to give the
   * fingerprint.
   */
  void rebind(Roster next, String nextFingerprint) {
    roster = next;
    fingerprint = nextFingerprint;
    versions = null;
    inStep = false;
  }

  /** Learns from its next cut, which it won't push since a revision has redefined some members. */
  void passOver(Cut cut, long redefinedAt) {
    if (inStep && versions != null) {
      outdatedFrom = Math.min(redefinedAt, Math.min(cut.first(), cut.revision() + 1));
    }
  }

  /** Learns from a cut that is not newer what a resumed console holds. */
  void recognize(Cut cut) {
    if (inStep && cut.revision() == revision) {
      versions = cut.versions();
    }
  }

  /** The versions that it holds and a cut has replaced. */
  List<Version> replacedIn(Cut cut) {
    List<Version> replaced = new ArrayList<>();
    for (int slot = 0; versions != null && slot < names.length; slot++) {
      Version held = versions[slot];
      if (held != null && held != cut.versions()[slot]) {
        replaced.add(held);
      }
    }
    return replaced;
  }

  /** Lets go of those, so that their members go whole in the next push. */
  void forgetReplacedIn(Cut cut) {
    if (versions != null) {
      @Nullable Version[] kept = new Version[names.length];
      for (int slot = 0; slot < kept.length; slot++) {
        kept[slot] = versions[slot] == cut.versions()[slot] ? versions[slot] : null;
      }
      versions = kept;
    }
  }

  /** Whether the next push is a snapshot. */
  boolean needsSnapshot() {
    return versions == null;
  }

  /** At most how many rows the push for a cut would have to compare or encode. */
  long rowsToEncode(Cut cut) {
    long rows = 0;
    for (int slot = 0; slot < names.length && cut.revision() > revision; slot++) {
      Version held = versions == null ? null : versions[slot];
      rows +=
          cut.versions()[slot] == held
              ? 0
              : cut.versions()[slot].encodings.rowsToEncode(Version.encodingsOf(held));
    }
    return rows;
  }

  /**
   * Makes the JSON of each member for the push of a cut, if that is newer.
   *
   * @param bodies room for one entry a member
   * @throws AbreastException {@code too_large} if they would pass the limit of a push
   */
  void encode(Cut cut, byte[][] bodies) {
    if (cut.revision() > revision) {
      encode(roster, names, versions, cut, bodies);
    }
  }

  /** The same, as work that any thread may do. */
  Supplier<byte[][]> encoder(Cut cut) {
    var copy = new Cursor(id, roster, fingerprint, revision, inStep, versions, rowless);
    return () -> {
      byte[][] bodies = new byte[copy.names.length][];
      copy.encode(cut, bodies);
      return bodies;
    };
  }

  /** The length of the names and bodies that a push would carry. */
  int textBytes(byte[][] bodies) {
    int bytes = 0;
    for (int slot = 0; slot < names.length; slot++) {
      bytes += bodies[slot].length > 0 ? names[slot].length + bodies[slot].length : 0;
    }
    return bytes;
  }

  /**
   * Writes the push for a newer cut, and moves there.
   *
   * @param bodies what {@link #encode} made for this cut
   * @return the length of the push in the writer
   */
  int advance(Cut cut, PushWriter writer, byte[][] bodies) {
    int textBytes = textBytes(bodies);
    boolean anyMember = textBytes > 0;
    long first = Protocol.NONE;
    if (revision != Protocol.NONE && (anyMember || modified)) {
      first = Math.clamp(inStep ? cut.first() : outdatedFrom, revision + 1, cut.revision());
    }
    long version = modified ? modifies : Protocol.NONE;
    if (versions == null) {
      writer.beginSnapshot(
          id, cut.revision(), cut.timeMillis(), cut.mark(), first, version, fingerprint);
    } else {
      String changed = modified ? fingerprint : null;
      writer.beginDelta(
          id, cut.revision(), revision, cut.timeMillis(), cut.mark(), first, version, changed);
    }
    writer.expect(names.length, textBytes);
    for (int slot = 0; slot < names.length; slot++) {
      if (bodies[slot].length > 0) {
        writer.member(names[slot], bodies[slot]);
        bodies[slot] = Encodings.UNCHANGED;
      }
    }
    revision = cut.revision();
    versions = cut.versions();
    inStep = true;
    outdatedFrom = 0;
    modified = false;
    return writer.end();
  }

  private void encode(
      Roster roster,
      byte[][] names,
      @Nullable Version @Nullable [] versions,
      Cut cut,
      byte[][] bodies) {
    long bytes = 0;
    for (int slot = 0; slot < names.length; slot++) {
      Version now = cut.versions()[slot];
      Version held = versions == null ? null : versions[slot];
      bodies[slot] = now == held ? Encodings.UNCHANGED : member(roster, slot, now, held);
      if (bodies[slot].length > 0) {
        bytes += bodies[slot].length + names[slot].length + 2;
        if (bytes + HEADER_BYTES > Limits.PUSH_BYTES) {
          throw new AbreastException(
              ErrorCode.TOO_LARGE,
              "member \"%s\" takes a push past %d MiB; return fewer or smaller rows"
                  .formatted(roster.panel(slot).name(), Limits.PUSH_BYTES >> 20));
        }
      }
    }
  }

  private byte[] member(Roster roster, int slot, Version now, @Nullable Version held) {
    Failure ofDefinition = roster.panel(slot).failure();
    if (ofDefinition != null) {
      return MemberJson.encode(ofDefinition);
    }
    try {
      Failure failure = now.result.failure();
      if (failure == null && rowless.contains(roster.panel(slot).name())) {
        return now.result.rowCount() == 0 ? NO_ROW : SOME_ROW;
      }
      return failure != null && roster.panel(slot).isConfined()
          ? MemberJson.encode(Caller.withoutCause(failure))
          : now.encodings.from(Version.encodingsOf(held));
    } catch (RuntimeException e) {
      throw new AbreastException(Refusals.inMember(roster.panel(slot).name(), Refusals.of(e)));
    }
  }
}
