package dev.abreast.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.abreast.client.ClientBuilder;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Turn;
import dev.abreast.kit.check.Checker;
import dev.abreast.kit.check.NaiveModel;
import dev.abreast.kit.check.Replay;
import dev.abreast.kit.check.Verdict;
import dev.abreast.kit.history.Event;
import dev.abreast.kit.history.Recorder;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.replication.feed.SimNetwork;
import dev.abreast.replication.feed.SimRaft;
import dev.abreast.replication.peer.Address;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/** The nodes, their users, and the checks on them. Nothing moves unless {@link #run} is called. */
final class Cluster implements Recorder, AutoCloseable {
  static final String ID = "simulated";
  private static final boolean TRACING = Boolean.getBoolean("trace");

  final SimNetwork network;
  final Settings settings;
  boolean forcesPacing;
  final Verdict verdict = new Verdict(this::trace);
  final NaiveModel model = new NaiveModel();
  final Replay replay = Replay.ofLog(verdict, model);
  final Checker checker = new Checker(replay, this::excuses);
  final List<Address> voters;
  final SimRaft raft;
  final List<SimulatedNode> nodes = new ArrayList<>();
  final List<User> users = new ArrayList<>();

  /** Of all that has happened. */
  final CRC32 digest = new CRC32();

  private final Map<ByteBuffer, Commit> proposed = new HashMap<>();
  private final TreeMap<Long, Long> revisionByMillis = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  Cluster(SimNetwork network, Settings settings) {
    this.network = network;
    this.settings = settings;
    forcesPacing = settings.forcesPacing();
    onProposed(CommitCodec.ownEmptyCommit(), Commit.of());
    voters = IntStream.range(0, settings.voters()).mapToObj(Cluster::address).toList();
    raft = new SimRaft(network, voters, this::onEntry);
    for (int i = 0; i < settings.voters() + settings.replicas(); i++) {
      nodes.add(new SimulatedNode(this, address(i), Disk.EMPTY));
    }
  }

  /** A new client that knows these nodes, and follows their hints if there are several. */
  User connect(List<SimulatedNode> known) {
    return connect(known, client -> client.followHints(known.size() > 1));
  }

  User connect(List<SimulatedNode> known, UnaryOperator<ClientBuilder> settings) {
    users.add(new User(this, users.size(), known, settings));
    return users.getLast();
  }

  /** Starts a node again, unless that has been done already. */
  void restart(SimulatedNode node, Disk disk) {
    if (nodes.contains(node)) {
      node.kill();
      nodes.set(nodes.indexOf(node), new SimulatedNode(this, node.address, disk));
    }
  }

  boolean has(Bug bug) {
    return settings.bug() == bug;
  }

  /** Whether any sound request may get this failure. */
  boolean excuses(Failure failure) {
    ErrorCode code = failure.code();
    boolean passesMemory =
        code == ErrorCode.TOO_LARGE && failure.message().endsWith("of memory for queries");
    return code.isTransient()
        || (settings.isTight() && (code == ErrorCode.TOO_EXPENSIVE || passesMemory));
  }

  /** A node is about to send these bytes to the log, for a client's commit. */
  void onProposed(byte[] bytes, Commit commit) {
    proposed.put(ByteBuffer.wrap(bytes), Statements.inPlainChanges(commit));
  }

  private void onEntry(SimRaft.Entry entry) {
    Iterator<Outcome> outcomes = entry.applied().outcomes().iterator();
    for (byte[] sent : entry.planned().sent()) {
      Outcome outcome = outcomes.next();
      if (!Turn.VOID.equals(outcome)) {
        Commit commit = proposed.get(ByteBuffer.wrap(sent));
        checker.commits.onLogged(commit, entry.planned().timeMillis(), outcome);
      }
    }
    revisionByMillis.put(nowMillis(), revision());
    trace("log reaches " + revision());
  }

  long revision() {
    return model.newest().revision();
  }

  long revisionAt(long millis) {
    return revisionByMillis.floorEntry(millis).getValue();
  }

  @Override
  public void add(Event.Kind kind, int client, byte[] body) {
    var event = new Event(kind, client, nowMillis(), body);
    trace("u" + client + " " + kind + " " + event.text());
    checker.accept(event);
  }

  void trace(String what) {
    String line = network.now() / 1000 + " us " + what;
    digest.update(line.getBytes(UTF_8));
    if (TRACING) {
      System.out.println(line);
    }
  }

  long nowMillis() {
    return NANOSECONDS.toMillis(network.now());
  }

  void after(long millis, Runnable task) {
    network.schedule(MILLISECONDS.toNanos(millis), task);
  }

  void run(long millis) {
    network.run(millis);
  }

  /** Runs until the condition holds, and says whether it did in time. */
  boolean runUntil(BooleanSupplier condition, long mostMillis) {
    for (long end = nowMillis() + mostMillis; !condition.getAsBoolean(); run(10)) {
      if (nowMillis() >= end) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {
    nodes.forEach(SimulatedNode::kill);
    raft.close();
  }

  private static Address address(int number) {
    return new Address("n" + number, 7400);
  }
}
