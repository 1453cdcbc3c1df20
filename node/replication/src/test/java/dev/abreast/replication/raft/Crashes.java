package dev.abreast.replication.raft;

/** Lets a test of another package end a voter as the end of its process would. */
public final class Crashes {
  private Crashes() {}

  public static void silence(RaftNode voter) {
    voter.end();
  }
}
