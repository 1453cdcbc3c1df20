package dev.abreast.live.console;

import dev.abreast.live.Refusals;
import dev.abreast.live.cut.Cut;
import dev.abreast.live.cut.Version;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.PushWriter;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a console holds of one group, and the push that takes it from there to a cut. */
final class Cursor {
  /** More than the header of any push. */
  private static final int HEADER_BYTES = 512;

  private final long id;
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
      @Nullable Version @Nullable [] recalled) {
    this.id = id;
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

  /** Accepts a modify, which the next push carries out. */
  @SuppressWarnings("ReferenceEquality") // A member that is set again goes whole, even if equal.
  void modify(Roster next, String nextFingerprint) {
    if (versions != null) {
      @Nullable Version[] kept = new Version[next.size()];
      for (int slot = 0; slot < next.size(); slot++) {
        for (int old = 0; old < roster.size(); old++) {
          if (roster.panel(old) == next.panel(slot)) {
            kept[slot] = versions[old];
          }
        }
      }
      versions = kept;
    }
    roster = next;
    names = next.namesAsJson();
    fingerprint = nextFingerprint;
    modifies++;
    modified = true;
    inStep = false;
  }

  /** Learns from a cut that is not newer what a resumed console holds. */
  void recognize(Cut cut) {
    if (inStep && cut.revision() == revision) {
      versions = cut.versions();
    }
  }

  /** Whether the next push is a snapshot. */
  boolean needsSnapshot() {
    return versions == null;
  }

  /** How many rows of members that go whole the push for a cut would have to encode. */
  long rowsToEncode(Cut cut) {
    long rows = 0;
    for (int slot = 0; slot < names.length && cut.revision() > revision; slot++) {
      rows += versions == null || versions[slot] == null ? cut.versions()[slot].rowsToEncode() : 0;
    }
    return rows;
  }

  /** Work that any thread may do, after which the push for a cut has no whole member to encode. */
  Runnable encoder(Cut cut) {
    Roster members = roster;
    int[] slots =
        IntStream.range(0, names.length)
            .filter(slot -> versions == null || versions[slot] == null)
            .toArray();
    return () -> {
      long bytes = 0;
      for (int i = 0; i < slots.length && bytes <= Limits.PUSH_BYTES; i++) {
        bytes += encode(members, slots[i], cut.versions()[slots[i]], null).length;
      }
    };
  }

  /**
   * Writes the push for a newer cut, and moves there.
   *
   * @param bodies room for one entry a member
   * @return the length of the push in the writer
   * @throws AbreastException {@code too_large} if it would pass the limit of a push
   */
  int advance(Cut cut, PushWriter writer, byte[][] bodies) {
    boolean anyMember = encodeMembers(cut, bodies);
    long first = Protocol.NONE;
    if (revision != Protocol.NONE && (anyMember || modified)) {
      first = inStep ? Math.clamp(cut.first(), revision + 1, cut.revision()) : revision + 1;
    }
    long version = modified ? modifies : Protocol.NONE;
    if (versions == null) {
      writer.beginSnapshot(id, cut.revision(), cut.timeMillis(), first, version, fingerprint);
    } else {
      String changed = modified ? fingerprint : null;
      writer.beginDelta(id, cut.revision(), revision, cut.timeMillis(), first, version, changed);
    }
    for (int slot = 0; slot < names.length; slot++) {
      if (bodies[slot].length > 0) {
        writer.member(names[slot], bodies[slot]);
        bodies[slot] = Version.UNCHANGED;
      }
    }
    revision = cut.revision();
    versions = cut.versions();
    inStep = true;
    modified = false;
    return writer.end();
  }

  private boolean encodeMembers(Cut cut, byte[][] bodies) {
    long bytes = 0;
    for (int slot = 0; slot < names.length; slot++) {
      Version now = cut.versions()[slot];
      Version held = versions == null ? null : versions[slot];
      bodies[slot] = now == held ? Version.UNCHANGED : encode(roster, slot, now, held);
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
    return bytes > 0;
  }

  private static byte[] encode(Roster roster, int slot, Version now, @Nullable Version held) {
    try {
      return now.jsonFrom(held);
    } catch (RuntimeException e) {
      throw new AbreastException(Refusals.inMember(roster.panel(slot).name(), Refusals.of(e)));
    }
  }
}
