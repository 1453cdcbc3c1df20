package dev.abreast.replication.feed;

import static dev.abreast.replication.feed.Timing.MILLISECOND;

import dev.abreast.graph.Applied;
import dev.abreast.graph.Block;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Head;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.replication.peer.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Stands in for Raft: one true history, made by a real graph, and a leader that is replaced half a
 * second after it loses its majority. A deposed leader goes on believing in itself for a while.
 */
final class SimRaft implements AutoCloseable {
  private static final long STEP = 25 * MILLISECOND;
  private static final long ELECTION = 500 * MILLISECOND;

  private final SimNetwork network;
  private final List<Address> addresses;
  private final Graph graph = new Graph();
  private final List<Block> blocks = new ArrayList<>();
  private final Map<Address, Member> members = new LinkedHashMap<>();
  private final BiConsumer<byte[], Outcome> applied;
  private Address excluded;
  private Member leader;
  private long quorumNanos;

  SimRaft(SimNetwork network, List<Address> addresses, BiConsumer<byte[], Outcome> applied) {
    this.network = network;
    this.addresses = addresses;
    this.applied = applied;
    step();
  }

  /** Cuts a voter off from the others, but not from replicas. */
  void exclude(Address voter) {
    excluded = voter;
  }

  Head head() {
    return graph.head();
  }

  Address leader() {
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
  final class Member implements Consensus {
    private final SimNetwork.Program process;
    private final SimNode node;
    private final List<Runnable> entries = new ArrayList<>();
    private Address believedLeader;
    private long heardNanos;
    private int nextBlock;

    /** Starts from a checkpoint a little before the end of history. */
    Member(SimNetwork.Program process, SimNode node) {
      this.process = process;
      this.node = node;
      members.put(process.address, this);
      nextBlock = Math.max(0, blocks.size() - network.random.nextInt(200));
    }

    Head checkpoint() {
      return nextBlock == 0 ? Head.EMPTY : blocks.get(nextBlock - 1).head();
    }

    @Override
    public Address leader() {
      return believedLeader;
    }

    @Override
    public List<Address> voters() {
      return addresses;
    }

    @Override
    public String waitingFor() {
      return null;
    }

    @Override
    public void submit(List<byte[]> commits, Consumer<List<Outcome>> answer) {
      Address mine = believedLeader;
      entries.add(() -> answer.accept(commit(commits, process.address.equals(mine))));
      if (entries.size() == 1) {
        process.schedule(
            MILLISECOND,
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
          MILLISECOND / 2,
          () -> {
            if (leads()) {
              follow();
              answer.accept(graph.revision());
            }
          });
    }

    private List<Outcome> commit(List<byte[]> commits, boolean proposed) {
      if (!proposed) {
        return Forwarder.unavailable(commits.size());
      }
      if (!leads()) {
        return Collections.nCopies(commits.size(), new Failure(ErrorCode.UNKNOWN_OUTCOME, "lost"));
      }
      Applied entry = graph.apply(network.now() / MILLISECOND, commits);
      for (int i = 0; i < commits.size(); i++) {
        applied.accept(commits.get(i), entry.outcomes().get(i));
      }
      blocks.add(entry.block());
      members.values().forEach(Member::follow);
      return entry.outcomes();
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
        while (nextBlock < blocks.size()) {
          node.applyAsVoter(blocks.get(nextBlock++));
        }
      } else if (network.now() - heardNanos >= 2 * ELECTION / 3) {
        believedLeader = null;
      }
      if (!Objects.equals(before, believedLeader)) {
        process.schedule(0, ((VoterFeed) node.feed)::onConsensusChange);
      }
    }
  }
}
