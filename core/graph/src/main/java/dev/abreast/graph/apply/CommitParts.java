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
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An encoded commit as a leader sees it: what it says, and how it is logged once it is decided. */
public final class CommitParts {
  /** The keyword of a clause that stores. A match inside a string errs on the safe side. */
  private static final Pattern STORING_CLAUSE =
      Pattern.compile("(?<![\\w.:$])(CREATE|MERGE|SET)\\b", Pattern.CASE_INSENSITIVE);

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

  /**
   * Whether it may do more than delete and remove. A bulk update's bookmark doesn't count. The
   * commit must not be decided yet.
   */
  public boolean mayStoreData() {
    if (commit.awaitsLevel) {
      return true;
    }
    Bytes in = commit.in.seek(commit.changesAt);
    for (int count = commit.changeCount; count > 0; count--) {
      Change change = ChangeReader.next(commit);
      if (change instanceof Change.Link
          || (change instanceof Change.Put put
              && !put.vertex().label().equals(BulkStatement.BOOKMARK_LABEL))) {
        return true;
      }
    }
    if (!commit.hasQueries) {
      return false;
    }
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
      if (STORING_CLAUSE.matcher(in.readString()).find()) {
        return true;
      }
      in.skipSized();
    }
    return false;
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
