package dev.abreast.replication.feed;

import dev.abreast.graph.decide.ConsoleLag;
import dev.abreast.graph.decide.DiskRoom;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Progress;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A voter's part in Raft. No call blocks, and callbacks use the feed's thread. */
public interface Consensus {
  /** Any thread may ask. */
  @Nullable Address leader();

  /** Any thread may ask. */
  List<Address> voters();

  /** The voters by the longest log that this voter has heard of, or none if it knows of no log. */
  List<Address> loggedVoters();

  /** Why this voter may not vote yet, or null if it may. Any thread may ask. */
  @Nullable String waitingFor();

  /** The time that this voter would give a commit now. */
  long clockMillis();

  /** Whether this voter leads a majority, and has committed entries left to apply. */
  boolean isApplyingAsLeader();

  /** How far this voter has applied the log. The blocks may not have reached the feed yet. */
  Progress progress();

  /**
   * Makes sure that a voter which starts afresh copies the graph as it is now, if it copies one.
   */
  void renewCheckpoint();

  /** Gives up the lead, even if no other voter can be told so. */
  void resign();

  /** Adds or removes a voter, on the leader, and always answers: with null once that is done. */
  void changeVoter(Address voter, boolean votes, Consumer<@Nullable Failure> answer);

  /** Commits on the leader, in order, and always answers. */
  void submit(List<byte[]> commits, Consumer<List<Outcome>> answer);

  /** Tells the leader, at each tick, what decides how many commits the cluster can take. */
  void onReports(ConsoleLag consoles, DiskRoom room);

  /** Gives a revision at least as new as any committed before the call, or never answers. */
  void confirm(LongConsumer answer);
}
