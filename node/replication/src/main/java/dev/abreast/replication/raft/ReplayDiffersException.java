package dev.abreast.replication.raft;

import java.io.IOException;

/** A voter's log, applied again, does not lead to the state that it led to before. */
public final class ReplayDiffersException extends IOException {
  private static final long serialVersionUID = 1;

  ReplayDiffersException(long index, long revisionBefore, long revisionNow) {
    super(
        ("log entry %d led to revision %d when this voter first applied it, and now leads to %s, so"
                + " acknowledged commits would be lost or altered. The data is intact: go back to"
                + " the release that this voter ran before. Or, if the other voters are ready,"
                + " start this one on an empty folder. As a last resort, `abreast recover"
                + " --accept-replay` founds a new cluster on the log as this release decides it")
            .formatted(
                index,
                revisionBefore,
                revisionNow == revisionBefore ? "other data" : "revision " + revisionNow));
  }

  /** For an entry that no release can decide as it was decided. */
  ReplayDiffersException(long index) {
    super(
        ("log entry %d was written by a development build from before release 0.3.0, whose"
                + " commits this release may decide otherwise, so acknowledged ones could be lost."
                + " The data is intact: start the build that this voter ran before, take a backup"
                + " with `abreast backup`, and restore that with this release")
            .formatted(index));
  }
}
