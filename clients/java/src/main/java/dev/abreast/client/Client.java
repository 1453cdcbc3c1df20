package dev.abreast.client;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Freshness;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import java.net.URI;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster that moves to another node when its own fails.
 *
 * <pre>{@code
 * try (var client = Client.connect("http://127.0.0.1:7400")) {
 *   var idle = new Member("MATCH (t:Truck {status:'idle'}) RETURN t.id");
 *   Group group = client.watch(Map.of("idle", idle), state -> draw(state.rows("idle")));
 *   var truck = new VertexId("Truck", 17);
 *   client.commit(new CommitBuilder().put(truck, t -> t.set("status", "idle")).build()).join();
 *   GroupState withTruck = group.sync().join();
 * }
 * }</pre>
 *
 * <p>Any thread may use a client. Listeners run, and futures complete, on the client's own thread,
 * so code there must not block: {@code join()} inside a listener would wait for ever. Futures fail
 * with an {@link AbreastException}. A request past the size limit throws one at once.
 */
public final class Client implements AutoCloseable {
  /** Leaves room for the fields that are added to a request as it is sent, or sent again. */
  static final int MOST_GIVEN_BYTES = Limits.REQUEST_BYTES - 256;

  private final Session session;
  private final Runnable release;
  private final OpenCommit.Writer writer;
  private final OpenCommits openCommits = new OpenCommits();
  private final @Nullable String namedCluster;

  Client(Environment environment, ClientOptions options, Runnable release) {
    this.release = release;
    namedCluster = options.cluster();
    var name = new byte[12];
    environment.random().nextBytes(name);
    writer = new OpenCommit.Writer("w-" + HexFormat.of().formatHex(name));
    session = new Session(environment, options);
    environment.execute(session.link::start);
  }

  /** A client with the default settings. It returns at once, and connects in the background. */
  public static Client connect(String... urls) {
    return builder(List.of(urls)).connect();
  }

  /** Starts to configure a client of the cluster that has nodes at these URLs. */
  public static ClientBuilder builder(List<String> urls) {
    return new ClientBuilder(urls);
  }

  /**
   * Applies a commit at most once, sending it again through failures under the same retry key (its
   * own, if it has one). It fails with {@code unknown_outcome} if it may have applied; any other
   * failure means that it never will. Commits apply in the order of the calls, except those that
   * bring their own key.
   */
  public CompletableFuture<Committed> commit(Commit commit) {
    return commit(commit, null);
  }

  /**
   * The same, for a commit with its own retry key that may first have gone to the cluster with this
   * id. It is in doubt from the start. If the cluster has been recovered since, it gets its first
   * outcome or {@code outcome_forgotten}, and never applies anew. Give every attempt the same
   * deadline, at most 20 hours after the first, since a cluster forgets an idle writer.
   */
  public CompletableFuture<Committed> commit(Commit commit, @Nullable String cluster) {
    if (cluster != null && commit.retryKey() == null) {
      throw new IllegalArgumentException("only a commit with its own retry key can be repeated");
    }
    var open = submit(new CommitCall(session, writer, commit, cluster));
    openCommits.add(open);
    return open.thenApply(
        answer -> new Committed(answer.revision(), answer.timeMillis(), answer.results()));
  }

  /** Reads a group once, at a revision that holds every commit acknowledged anywhere so far. */
  public CompletableFuture<GroupState> query(Map<String, Member> members) {
    return query(members, new Freshness.Latest());
  }

  /** Reads a group once. A minimum is raised to this client's last commit, if that is later. */
  public CompletableFuture<GroupState> query(Map<String, Member> members, Freshness freshness) {
    return query(members, freshness, null);
  }

  /** Reads a group once, at a {@linkplain #placeOf place} or later. No other cluster answers. */
  public CompletableFuture<GroupState> query(Map<String, Member> members, String minPlace) {
    Place place = Place.parse(minPlace);
    return query(members, new Freshness.AtLeast(place.revision()), place.cluster());
  }

  private CompletableFuture<GroupState> query(
      Map<String, Member> members, Freshness freshness, @Nullable String ofCluster) {
    var answer = read(members, freshness, ofCluster, null);
    Map<String, Member> asked = Parameters.detach(members);
    return answer.thenApply(read -> stateOf(read, asked));
  }

  /** Reads the first page of a result of any length, with at most {@code size} rows in each. */
  public CompletableFuture<ResultPage> queryPages(Member member, int size) {
    return queryPages(member, size, new Freshness.Latest());
  }

  /** The same, at a revision of the caller's choice. */
  public CompletableFuture<ResultPage> queryPages(Member member, int size, Freshness freshness) {
    Map<String, Member> asked = Parameters.detach(Map.of(ResultPage.MEMBER, member));
    return readPage(asked, freshness, null, new Request.Page(0, size));
  }

  private CompletableFuture<ResultPage> readPage(
      Map<String, Member> asked, Freshness freshness, @Nullable String cluster, Request.Page page) {
    return read(asked, freshness, cluster, page)
        .thenApply(read -> {
          GroupState state = stateOf(read, asked);
          Rows rows = state.result(ResultPage.MEMBER);
          var rest = new Request.Page(page.from() + rows.rows().size(), page.rows());
          var at = new Freshness.Exactly(read.revision());
          Supplier<CompletableFuture<ResultPage>> next =
              () -> readPage(asked, at, session.link.cluster(), rest);
          return new ResultPage(
              state, rows, read.total(), rest.from() < read.total() ? next : null);
        });
  }

  private static GroupState stateOf(Response.Result read, Map<String, Member> asked) {
    return new GroupState(read.revision(), read.timeMillis(), read.members(), null, asked);
  }

  private CompletableFuture<Response.Result> read(
      Map<String, Member> members,
      Freshness freshness,
      @Nullable String ofCluster,
      Request.@Nullable Page page) {
    Freshness wanted =
        freshness instanceof Freshness.AtLeast least
            ? new Freshness.AtLeast(Math.max(least.revision(), session.writtenRevision()))
            : freshness;
    // A revision that the caller brings may be of another cluster than the one first reached.
    boolean isOwn = freshness.equals(new Freshness.AtLeast(0)) && !wanted.equals(freshness);
    String cluster = ofCluster != null ? ofCluster : isOwn ? session.link.cluster() : namedCluster;
    long waitMillis = Freshness.DEFAULT_WAIT_MILLIS;
    return call(
        new Request.Query(session.newId(), members, wanted, waitMillis, cluster, null, page),
        Response.Result.class);
  }

  /** The plan of each member. */
  public CompletableFuture<Map<String, @Nullable Object>> explain(Map<String, Member> members) {
    return explain(members, null);
  }

  /** The plans that a console with these claims gets, under the policies. */
  public CompletableFuture<Map<String, @Nullable Object>> explain(
      Map<String, Member> members, @Nullable Map<String, @Nullable Object> claims) {
    return call(new Request.Explain(session.newId(), members, claims), Response.Explained.class)
        .thenApply(Response.Explained::plans);
  }

  /**
   * Watches a group. The listener gets the whole group at each revision pushed, and the same
   * revision again whenever it turns stale or live. Revisions never go back.
   */
  public Group watch(Map<String, Member> members, Consumer<GroupState> listener) {
    // A pause saves pushes, and sending those took 46% of a node's socket time; its gain was not
    // measured. It is off since rows would be shown that much later. Turn it on for a page that
    // changes faster than anyone reads it. See journal/client-port.md.
    return watch(members, Duration.ZERO, listener);
  }

  /** The same, with pushes at least {@code every} apart, which may be up to a minute. */
  public Group watch(Map<String, Member> members, Duration every, Consumer<GroupState> listener) {
    encode(new Request.Subscribe(0, members));
    return new Group(
        subscribe(new Watch(session, Parameters.detach(members), every.toMillis(), listener)),
        openCommits::settled);
  }

  /**
   * Hands the listener every revision after a place, once each and in order. If the listener
   * throws, the feed ends.
   *
   * @param place that of the last revision handled
   */
  public ChangeFeed changes(String place, Consumer<Response.Revision> listener) {
    return changesAsync(
        place,
        revision -> {
          listener.accept(revision);
          return CompletableFuture.completedFuture(null);
        });
  }

  /** The same, after a bare revision, which doesn't say which cluster it is of. */
  public ChangeFeed changes(long after, Consumer<Response.Revision> listener) {
    return changes(Long.toString(after), listener);
  }

  /**
   * The same, for work on another thread: the next revision waits for the stage that the handler
   * returns, and its failure ends the feed. A revision's digits also serve as {@code place}.
   */
  public ChangeFeed changesAsync(
      String place, Function<Response.Revision, ? extends CompletionStage<?>> handler) {
    return new ChangeFeed(subscribe(new FeedCursor(session, place, handler)));
  }

  /** The id of the cluster that this client keeps to; empty until it is known. */
  public Optional<String> cluster() {
    return Optional.ofNullable(session.link.cluster());
  }

  /** A revision that this client was given, together with its cluster, for another to read at. */
  public String placeOf(long revision) {
    return cluster().orElseThrow(() -> new IllegalStateException("no node has answered yet"))
        + ":"
        + revision;
  }

  /** The node in use; empty between connections. */
  public Optional<URI> node() {
    return Optional.ofNullable(connection().node());
  }

  /** The state of the connection, for a screen or a health check to show. */
  public ConnectionState connection() {
    return session.link.state();
  }

  /** Ends every group and feed, and fails every unanswered request. */
  @Override
  public void close() {
    session.close();
    release.run();
  }

  private <T extends Response> CompletableFuture<T> call(Request request, Class<T> answerType) {
    return submit(new Call<>(session, request, answerType));
  }

  private <T extends Response> CompletableFuture<T> submit(Call<T> call) {
    session.submit(call::begin, () -> call.onFailed(Session.CLOSED));
    return call.answer;
  }

  private <T extends Subscription> T subscribe(T subscription) {
    session.submit(() -> session.add(subscription), () -> subscription.onFailed(Session.CLOSED));
    return subscription;
  }

  /** Encodes on the caller's thread, so that a request that cannot be sent fails there. */
  static byte[] encode(Request request) {
    byte[] json = RequestJson.encode(request);
    if (json.length > MOST_GIVEN_BYTES) {
      throw new AbreastException(
          ErrorCode.TOO_LARGE,
          "the request has %d bytes, past the limit of %d"
              .formatted(json.length, MOST_GIVEN_BYTES));
    }
    return json;
  }
}
