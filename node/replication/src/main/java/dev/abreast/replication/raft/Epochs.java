package dev.abreast.replication.raft;

/** The epoch is odd while a cluster has one voter, and even while it has several. */
public final class Epochs {
  private Epochs() {}

  /** The first epoch, from this one on, that suits so many voters. 0 stands for none. */
  public static long suiting(long epoch, int voters) {
    long least = Math.max(epoch, 1);
    return (least % 2 == 0) == (voters > 1) ? least : least + 1;
  }
}
