package dev.abreast.replication.raft;

/**
 * How far a voter has applied the log, and the revision that this has led to. An entry whose
 * commits are all refused makes no revision, so the revision alone doesn't say how far it is.
 */
public record Progress(long index, long revision) {
  public static final Progress NONE = new Progress(0, 0);
}
