package dev.abreast.graph.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.cypher.bulk.BulkStatement;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.Envelope;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.Change;
import dev.abreast.model.Guard;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Stage;
import dev.abreast.transaction.Program;
import dev.abreast.transaction.Program.Effect;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An encoded commit as a leader sees it: what it says, and how it is logged once it is decided. */
public final class CommitParts {
  /**
   * A commit may have so many bytes of jobs' state, definitions and bookmarks, and store no data.
   */
  private static final int BOOKKEEPING_BYTES = 4 << 10;

  public final EncodedCommit commit = new EncodedCommit();

  /** Opens a commit, decided or not. What was said of the one before no longer holds. */
  public CommitParts open(byte[] bytes) {
    commit.open(bytes, FeatureLevel.NEWEST);
    return this;
  }

  /** Lets go of a large commit. */
  public void release() {
    commit.in.release();
  }

  /** Whether it needs a later release, so that nothing else is known of it. */
  public boolean awaitsLevel() {
    return commit.awaitsLevel;
  }

  public long subject() {
    return commit.subject;
  }

  public @Nullable RetryKey retryKey() {
    if (!commit.hasRetryKey) {
      return null;
    }
    String writer =
        new String(commit.in.data, commit.writerFrom, commit.writerTo - commit.writerFrom, UTF_8);
    return new RetryKey(writer, commit.seq, commit.follows);
  }

  public long deadlineMillis() {
    return commit.deadlineMillis;
  }

  public @Nullable Stage stage() {
    return commit.stage;
  }

  /** Whether it has no plain change. */
  public boolean hasNoChanges() {
    return commit.changeCount == 0;
  }

  public int guardCount() {
    return commit.in.seek(commit.guardsAt).readVarint();
  }

  public List<Change> changes() {
    List<Change> changes = new ArrayList<>(commit.changeCount);
    commit.in.seek(commit.changesAt);
    while (changes.size() < commit.changeCount) {
      changes.add(ChangeReader.next(commit));
    }
    return changes;
  }

  /** The most that any part of it may do to the data. The commit must not be decided yet. */
  public Effect effect() {
    if (commit.awaitsLevel) {
      return Effect.STORES;
    }
    Set<Effect> effects = EnumSet.of(Effect.NONE);
    int bookkeeping = commit.prefixTo - commit.prefixFrom;
    bookkeeping += commit.isDefinition() ? commit.guardsAt - commit.changesAt : 0;
    Bytes in = commit.in.seek(commit.changesAt);
    for (int count = commit.changeCount; count > 0; count--) {
      int from = in.at;
      Change change = ChangeReader.next(commit);
      if (change instanceof Change.Put put
          && put.vertex().label().equals(BulkStatement.BOOKMARK_LABEL)) {
        bookkeeping += in.at - from;
      } else if (change instanceof Change.Put || change instanceof Change.Link) {
        return Effect.STORES;
      } else {
        effects.add(Effect.REMOVES);
      }
    }
    if (commit.hasQueries) {
      addEffectsOfStatements(effects);
    }
    return bookkeeping > BOOKKEEPING_BYTES ? Effect.STORES : Collections.max(effects);
  }

  private void addEffectsOfStatements(Set<Effect> effects) {
    Bytes in = commit.in;
    for (int count = guardCount(); count > 0; count--) {
      int flags = in.readByte();
      if ((flags & CommitFormat.BY_QUERY) == 0) {
        QueryGuards.skipPlainGuard(flags, in);
      } else {
        QueryGuards.skipGuard(flags, in);
      }
    }
    for (int count = in.readVarint(); count > 0; count--) {
      in.readVarint();
      try {
        effects.add(Program.effectOf(QueryGuards.member(in)));
      } catch (RuntimeException | StackOverflowError _) {
        // Its run has met the same, and so the commit is refused before any later statement.
        return;
      }
    }
  }

  /** The guards that the log itself checks. The commit must be plain, or decided. */
  public List<Guard> plainGuards() {
    List<Guard> guards = new ArrayList<>();
    for (int count = guardCount(); count > 0; count--) {
      int flags = commit.in.readByte();
      if ((flags & CommitFormat.BY_QUERY) == 0) {
        guards.add(ChangeReader.plainGuard(flags, commit));
      }
    }
    return guards;
  }

  /** Starts a body that has this one's names and vertices, so that its guards still fit. */
  public void startBody(CommitCodec codec) {
    codec.reset();
    commit.listInto(codec);
  }

  /** Where {@link #decided} puts the decision's trail. */
  public int trailAt() {
    return commit.sizeAt + 1;
  }

  /**
   * The commit as the log holds it once it is decided. All that says whose it is stays as it was.
   *
   * @param body what its changes came to, or null if they are as it has them
   * @param guards from {@link QueryRun#checkGuards}
   */
  public byte[] decided(Decision decision, @Nullable CommitCodec body, int count, Bytes guards) {
    byte[] bytes = commit.in.data;
    int size = body == null ? commit.guardsAt - commit.sizeAt : body.bodyBytes();
    int end = commit.verdictsAt == 0 ? bytes.length : commit.verdictsAt;
    Bytes out = new Bytes(commit.sizeAt + size + guards.length + 96);
    out.write(bytes, 0, commit.sizeAt);
    int versionAt = Envelope.commitStart(bytes);
    out.data[versionAt] =
        (byte)
            (commit.stage == null
                ? CommitFormat.DECIDED_VERSION
                : CommitFormat.DECIDED_STAGED_VERSION);
    out.data[versionAt + 1] &= (byte) ~CommitFormat.HAS_VERDICTS;
    decision.write(out);
    if (body == null) {
      out.write(bytes, commit.sizeAt, commit.guardsAt);
    } else {
      body.writeBody(out);
    }
    return out.writeVarint(count).write(guards).write(bytes, commit.stageAt(), end).toArray();
  }
}
