package dev.abreast.replication.storage;

import java.util.List;

/**
 * Why a node keeps its history, and how each part of the data folder gets into the kept one. A part
 * whose name ends in a slash is a folder that stays, and stands for the files in it.
 */
@SuppressWarnings("ImmutableEnumChecker") // The lists come from List.of.
public enum KeepReason {
  /** The graph has turned out not to be the cluster's. The data folder must be closed next. */
  DIFFERS("set-aside-", DataFolder.HISTORY, List.of(), List.of()),

  /** A replica takes a copy of the graph, which nothing shows to hold all its commits. */
  COPY(
      "before-copy-",
      List.of("checkpoints/", "blocks/", BlockLog.REACHED_FILE, Voucher.FILE),
      List.of(),
      List.of()),

  /** A replica can't load all of its files, and the feed will replace the rest. */
  GAP(
      "before-repair-",
      List.of(),
      List.of("checkpoints", "blocks", BlockLog.REACHED_FILE, Voucher.FILE),
      List.of()),

  /** A replica becomes a voter, which can use none of its files. */
  PROMOTION("before-voting-", COPY.moved, List.of(), List.of()),

  /** A replica becomes a voter again, and goes on from the checkpoint that it had as one. */
  RETURN(
      "before-voting-",
      List.of("blocks/", BlockLog.REACHED_FILE, Voucher.FILE),
      List.of("checkpoints"),
      List.of()),

  /** A leader may cut the log that this node got from an only voter, which never counted on it. */
  JOINING("before-voting-", List.of(), List.of("checkpoints"), List.of("raft")),

  /** A replica replaces the checkpoint that its log from its time as a voter goes on from. */
  DEMOTION("before-replica-", List.of("raft/"), List.of("checkpoints"), List.of()),

  /** A new cluster is founded on the folder. */
  RECOVERY("before-recovery-", List.of(), DataFolder.HISTORY, List.of());

  /** The kept folder's name, up to its number. */
  final String prefix;

  /** These leave the data folder, which takes no room on the disk. */
  final List<String> moved;

  /** These stay, and get a second name. The node may delete them, but never writes to them. */
  final List<String> linked;

  /** These stay, and the node goes on writing to them. */
  final List<String> copied;

  KeepReason(String prefix, List<String> moved, List<String> linked, List<String> copied) {
    this.prefix = prefix;
    this.moved = moved;
    this.linked = linked;
    this.copied = copied;
  }
}
