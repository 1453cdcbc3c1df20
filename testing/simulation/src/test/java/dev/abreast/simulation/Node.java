package dev.abreast.simulation;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.abreast.live.ClusterLink;
import dev.abreast.live.Lane;
import dev.abreast.live.LiveEngine;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.replication.feed.Feed;
import dev.abreast.replication.feed.FeedOptions;
import dev.abreast.replication.feed.Host;
import dev.abreast.replication.feed.Load;
import dev.abreast.replication.feed.ReplicaFeed;
import dev.abreast.replication.feed.SimNetwork;
import dev.abreast.replication.feed.VoterFeed;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** One run of a node: the real feed and the real live engine, joined as the server joins them. */
final class Node implements Host, ClusterLink {
  private static final int LANES = 2;
  private static final int SLOW_LANE_THREADS = 2;
  private static final int MOST_SKEW_MILLIS = 200;

  final Address address;
  final SimNetwork.Program process;

  /** The client port has an address of its own, so that a partition may spare it. */
  final SimNetwork.Program port;

  final Pool feedThread;
  final Pool coordinator;
  final Pool workers;
  final Pool slowLane;
  final List<Pool> socketThreads = new ArrayList<>();
  final List<Connection> connections = new ArrayList<>();
  final Applier applier;
  final Feed feed;
  final LiveEngine engine;
  private final Cluster cluster;
  private final List<Lane> lanes = new ArrayList<>();

  /** What it leaves behind when it is killed. */
  private Disk lastDisk;

  private long epoch;

  Node(Cluster cluster, Address address, Disk disk) {
    this.cluster = cluster;
    this.address = address;
    process = cluster.network.new Program(address);
    port = cluster.network.new Program(clientPort(address.host()));
    feedThread = new Pool(process, 1);
    coordinator = new Pool(process, 1);
    workers = new Pool(process, 3);
    slowLane = new Pool(process, SLOW_LANE_THREADS);
    applier = new Applier(cluster, this, disk);
    feed = newFeed(disk);
    engine = newEngine();
    while (lanes.size() < LANES) {
      socketThreads.add(new Pool(process, 1));
      lanes.add(engine.lane(socketThreads.getLast()));
    }
    process.acceptor = feed::accept;
    port.acceptor = this::accept;
    feedThread.execute(feed::start);
    tick();
  }

  static Address clientPort(String host) {
    return new Address(host, 80);
  }

  String url() {
    return "http://" + address;
  }

  List<Pool> pools() {
    var pools = new ArrayList<>(List.of(applier.thread, coordinator, workers, slowLane));
    pools.addAll(socketThreads);
    return pools;
  }

  boolean isReady() {
    return applier.isKnownToFeed() && feed.waitingFor() == null;
  }

  boolean isVerified() {
    return applier.isKnownToFeed() && feed.verified();
  }

  void pause() {
    process.pause();
    port.pause();
  }

  void resume() {
    process.resume();
    port.resume();
  }

  /** Stops it at once, and returns a disk with all that it had applied. */
  Disk kill() {
    if (!process.isDead()) {
      lastDisk = applier.save();
      process.kill();
      port.kill();
      connections.clear();
      applier.graph().close();
    }
    return lastDisk;
  }

  private Feed newFeed(Disk disk) {
    long batchGapNanos = MILLISECONDS.toNanos(4L * process.random().nextInt(2));
    var options =
        new FeedOptions(
            address.host(),
            url(),
            address,
            cluster.voters,
            1,
            2,
            cluster.settings.ringBytes(),
            1,
            batchGapNanos);
    return cluster.voters.contains(address)
        ? new VoterFeed(
            process, this, options, cluster.raft.new Member(process, applier, disk.entries()))
        : new ReplicaFeed(process, this, options, applier);
  }

  private LiveEngine newEngine() {
    long skewMillis = process.random().nextInt(-MOST_SKEW_MILLIS, MOST_SKEW_MILLIS);
    var host =
        new dev.abreast.live.Host(
            coordinator,
            workers,
            3,
            slowLane,
            SLOW_LANE_THREADS,
            () -> NANOSECONDS.toMillis(process.nanoTime()),
            () -> cluster.has(Bug.HAS_A_STOPPED_CLOCK) ? 0 : cluster.nowMillis() + skewMillis);
    return new LiveEngine(applier.graph(), cluster.settings.live(), host, this);
  }

  private void tick() {
    process.schedule(MILLISECONDS.toNanos(LiveEngine.TIMER_MILLIS), this::tick);
    engine.onTimer();
  }

  private Link.Listener accept(Link link) {
    int lane = process.random().nextInt(LANES);
    connections.add(new Connection(cluster, this, link, lanes.get(lane), socketThreads.get(lane)));
    return connections.getLast();
  }

  @Override
  public long appliedRevision() {
    return applier.graph().revision();
  }

  @Override
  public Load load() {
    return new Load(connections.size(), (int) engine.stats().groups(), false);
  }

  @Override
  public long epoch() {
    return epoch;
  }

  @Override
  public void raiseEpoch(long heard) {
    epoch = heard;
  }

  @Override
  public void onDiverged(String why, List<Address> voters) {
    throw new BrokenInvariant(this + " would start afresh: " + why);
  }

  @Override
  public Export export(Consumer<byte[]> chunks, Consumer<Boolean> ended) {
    return new Copy(process, applier.graph(), chunks, ended);
  }

  @Override
  public String clusterId() {
    return Cluster.ID;
  }

  @Override
  public void confirm(long waitMillis, LongConsumer confirmed, Consumer<Failure> failed) {
    LongConsumer answer =
        revision -> {
          if (revision == Feed.UNCONFIRMED) {
            failed.accept(new Failure(ErrorCode.UNAVAILABLE, "no leader confirms the read"));
          } else if (revision == Feed.BEHIND) {
            failed.accept(new Failure(ErrorCode.BEHIND, "the blocks did not come in time"));
          } else {
            confirmed.accept(
                cluster.has(Bug.CONFIRMS_READS_BY_ITSELF) ? appliedRevision() : revision);
          }
        };
    feedThread.execute(() -> feed.confirm(waitMillis, answer));
  }

  @Override
  public long lagMillis() {
    if (cluster.has(Bug.HIDES_ITS_LAG)) {
      return 0;
    }
    return applier.isKnownToFeed() ? feed.lagMillis() : DAYS.toMillis(365);
  }

  @Override
  public long silenceMillis() {
    return feed.silenceMillis();
  }

  @Override
  public void requestEmptyCommit() {
    feedThread.execute(feed::requestEmptyCommit);
  }

  @Override
  public List<String> otherNodes() {
    return feed.hints(process.random());
  }

  @Override
  public String toString() {
    return address.host();
  }
}
