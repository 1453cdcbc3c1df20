package dev.abreast.replication.feed;

import static dev.abreast.replication.feed.Timing.MILLISECOND;

import dev.abreast.graph.Applied;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Head;
import dev.abreast.graph.Stamp;
import dev.abreast.graph.decide.ConsoleLag;
import dev.abreast.graph.decide.DiskRoom;
import dev.abreast.graph.decide.PlannedEntry;
import dev.abreast.graph.decide.Sequencer;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Progress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Stands in for Raft: one true history, made by a real graph, and a leader that is replaced half a
 * second after it loses its majority. A deposed leader goes on believing in itself for a while.
 * Each voter has the real {@link Sequencer}, which decides on the true graph.
 */
public final class SimRaft implements AutoCloseable {
  private static final long STEP = 25 * MILLISECOND;
  private static final long ELECTION = 500 * MILLISECOND;

  /** One entry of the log, and what the true graph made of it. */
  public record Entry(PlannedEntry planned, Applied applied) {
    public Applied applyTo(Graph graph) {
      return apply(planned, graph);
    }
  }

  private static Applied apply(PlannedEntry entry, Graph graph) {
    var stamp = new Stamp(graph.level(), entry.timeMillis(), entry.timeMillis(), Stamp.NO_LIMIT);
    return graph.apply(stamp, entry.turn(), entry.commits(), () -> {});
  }

  /** What a voter runs on top of its log. */
  public interface Machine {
    /** Takes the entries that it lacks, up to the end of the log. */
    void applyEntries(List<Entry> entries);

    void onConsensusChange();

    /** How many revisions it lacks because it has wrongly refused their commits. */
    default long refusedRevisions() {
      return 0;
    }
  }

  private final SimNetwork network;
  private final List<Address> addresses;
  private final Graph graph = new Graph();
  private final SplittableRandom draws = new SplittableRandom(0);
  private final List<Entry> log = new ArrayList<>();
  private final Map<Address, Member> members = new LinkedHashMap<>();
  private final Consumer<Entry> committed;
  private final List<Long> revisions = new ArrayList<>(List.of(0L));

  /** What the leader's clock says. With 0, it is like one that doesn't tell. */
  long clockMillis;

  /** What a leader last heard. */
  ConsoleLag consoleLag;

  DiskRoom diskRoom;

  private Address excluded;
  private Address starved;
  private int renewals;
  private int resignations;
  private Member leader;
  private long quorumNanos;
  private long busyUntilNanos;

  public SimRaft(SimNetwork network, List<Address> addresses, Consumer<Entry> committed) {
    this.network = network;
    this.addresses = addresses;
    this.committed = committed;
    step();
  }

  /** Cuts a voter off from the others, but not from replicas. */
  public void exclude(Address voter) {
    excluded = voter;
  }

  /**
   * A voter hears the leader but applies no entries, as with a slow link or a hung disk. Null ends
   * that.
   */
  void starve(Address voter) {
    starved = voter;
  }

  void elect(Address voter) {
    leader = members.get(voter);
  }

  /** A voter comes to believe that these are the voters, as if its disk were an old one. */
  void mislead(Address voter, List<Address> voters) {
    members.get(voter).believedVoters = voters;
  }

  /** How often a leader has asked for a new checkpoint. */
  int renewals() {
    return renewals;
  }

  int resignations() {
    return resignations;
  }

  /** The leader answers nothing for a while, as when it applies a slow commit. */
  void beBusy(long millis) {
    busyUntilNanos = network.now() + millis * MILLISECOND;
  }

  Head head() {
    return graph.head();
  }

  /** The true graph, which has applied the whole log. */
  public Graph graph() {
    return graph;
  }

  public List<Entry> log() {
    return log;
  }

  public Address leader() {
    return leader.process.address;
  }

  @Override
  public void close() {
    graph.close();
  }

  private void step() {
    network.schedule(STEP, this::step);
    if (leader != null && leader.hasQuorum()) {
      quorumNanos = network.now();
    } else if (network.now() - quorumNanos >= ELECTION) {
      List<Member> able = members.values().stream().filter(Member::hasQuorum).toList();
      leader = able.isEmpty() ? null : able.get(network.random.nextInt(able.size()));
    }
    members.values().forEach(Member::follow);
  }

  /** One run of a voter. */
  public final class Member implements Consensus {
    private final SimNetwork.Program process;
    private final Machine machine;
    private final List<Runnable> entries = new ArrayList<>();
    private final Sequencer sequencer;
    private List<Address> believedVoters = addresses;
    private Address believedLeader;
    private long heardNanos;
    private int nextEntry;

    /** Starts from a checkpoint that holds this many entries. */
    public Member(SimNetwork.Program process, Machine machine, int entriesHeld) {
      this.process = process;
      this.machine = machine;
      members.put(process.address, this);
      nextEntry = entriesHeld;
      sequencer = new Sequencer(new Host(), Long.MAX_VALUE);
    }

    @Override
    public long clockMillis() {
      return clockMillis;
    }

    @Override
    public Address leader() {
      return believedLeader;
    }

    @Override
    public List<Address> voters() {
      return believedVoters;
    }

    @Override
    public String waitingFor() {
      return null;
    }

    @Override
    public boolean isApplyingAsLeader() {
      return leads() && network.now() < busyUntilNanos;
    }

    @Override
    public Progress progress() {
      return new Progress(nextEntry, revisions.get(nextEntry) - machine.refusedRevisions());
    }

    @Override
    public void renewCheckpoint() {
      renewals++;
    }

    @Override
    public List<Address> loggedVoters() {
      return voters();
    }

    @Override
    public void changeVoter(Address voter, boolean votes, Consumer<Failure> answer) {
      throw new AssertionError("the simulated voters never change");
    }

    @Override
    public void resign() {
      resignations++;
      if (equals(leader)) {
        members.values().stream()
            .filter(other -> !other.equals(this) && other.hasQuorum())
            .findFirst()
            .ifPresent(other -> leader = other);
      }
    }

    @Override
    public void submit(List<byte[]> commits, Consumer<List<Outcome>> answer) {
      sequencer.submit(commits, answer);
    }

    @Override
    public void onReports(ConsoleLag consoles, DiskRoom room) {
      consoleLag = consoles;
      diskRoom = room;
      sequencer.onReports(consoles, room);
    }

    private void propose(PlannedEntry entry) {
      Address mine = believedLeader;
      entries.add(() -> commit(entry, process.address.equals(mine)));
      if (entries.size() == 1) {
        process.schedule(
            Math.max(MILLISECOND, busyUntilNanos - network.now()),
            () -> {
              List<Runnable> due = List.copyOf(entries);
              entries.clear();
              due.forEach(Runnable::run);
            });
      }
    }

    @Override
    public void confirm(LongConsumer answer) {
      process.schedule(
          Math.max(MILLISECOND / 2, busyUntilNanos - network.now()),
          () -> {
            if (leads()) {
              follow();
              answer.accept(progress().revision());
            }
          });
    }

    private void commit(PlannedEntry entry, boolean proposed) {
      if (!proposed) {
        Failure refusal = (Failure) Forwarder.unavailable(1).getFirst();
        sequencer.refuseUnlogged(refusal);
        sequencer.onFailed(entry, refusal);
      } else if (!leads()) {
        sequencer.onFailed(entry, new Failure(ErrorCode.UNKNOWN_OUTCOME, "lost"));
      } else {
        Applied applied = apply(entry, graph);
        log.add(new Entry(entry, applied));
        revisions.add(graph.revision());
        committed.accept(log.getLast());
        members.values().forEach(Member::follow);
        sequencer.onApplied(entry, applied.outcomes());
      }
    }

    private final class Host implements Sequencer.Host {
      @Override
      public Graph graph() {
        return graph;
      }

      @Override
      public long clockMillis() {
        return network.now() / MILLISECOND;
      }

      @Override
      public long steadyMillis() {
        return clockMillis();
      }

      @Override
      public long draw() {
        return draws.nextLong();
      }

      @Override
      public void execute(Runnable task) {
        process.schedule(network.random.nextLong(MILLISECOND), task);
      }

      @Override
      public void schedule(long delayMillis, Runnable task) {
        process.schedule(delayMillis * MILLISECOND, task);
      }

      @Override
      public void onSettled() {
        for (PlannedEntry entry; (entry = sequencer.take(Long.MAX_VALUE)) != null; ) {
          propose(entry);
        }
      }
    }

    private boolean leads() {
      return equals(leader) && hasQuorum();
    }

    private boolean hasQuorum() {
      return members.values().stream().filter(this::reaches).count() > addresses.size() / 2;
    }

    private boolean reaches(Member other) {
      return process.isRunning()
          && !process.address.equals(excluded)
          && !other.process.address.equals(excluded)
          && other.process.isRunning()
          && network.passes(process.address, other.process.address)
          && network.passes(other.process.address, process.address);
    }

    private void follow() {
      if (!process.isRunning()) {
        return;
      }
      Address before = believedLeader;
      if (leader != null && reaches(leader) && leader.hasQuorum()) {
        heardNanos = network.now();
        believedLeader = leader.process.address;
        int end = process.address.equals(starved) ? nextEntry : log.size();
        List<Entry> missed = List.copyOf(log.subList(nextEntry, end));
        nextEntry = end;
        machine.applyEntries(missed);
      } else if (network.now() - heardNanos >= 2 * ELECTION / 3) {
        believedLeader = null;
      }
      if (!Objects.equals(before, believedLeader)) {
        process.schedule(0, machine::onConsensusChange);
      }
    }
  }
}
