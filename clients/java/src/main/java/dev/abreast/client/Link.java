package dev.abreast.client;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Keeps one working connection to some node of one cluster. Owned by the client's thread. */
final class Link {
  /** A node breaks a silence within a second. */
  static final long SILENCE_MILLIS = 2000;

  /** How long a new client waits for a hinted node before it stays where it is. */
  private static final long SPREAD_MILLIS = 500;

  private static final int MOST_HELLO_PATIENCE = 5;
  private static final System.Logger LOG = System.getLogger(Client.class.getName());

  /** What a link tells its session. */
  interface Listener {
    void onConnected(Response.Hello hello);

    void onResponse(Response response);

    /** Messages wait this long for the client's own thread. */
    void onBacklog(long millis);

    void onDisconnected(String reason);

    /** The nodes turn this client away, and waiting will not help. */
    void onRejected(Failure failure);
  }

  private final Environment environment;
  private final NodeDirectory nodes;
  private final Listener listener;
  private final @Nullable Tokens tokens;
  private Environment.Timer redial = Environment.Timer.NONE;
  private @Nullable Connection current;

  /** A greeted connection, held unused while a hinted node is tried. */
  private @Nullable Connection spare;

  private @Nullable String cluster;
  private boolean hasSpread;
  private int failures;
  private int silences;
  private int rejections;
  private String lastProblem = "no node has answered yet";
  private volatile @Nullable URI connectedNode;

  Link(Environment environment, ClientOptions options, Listener listener) {
    this.environment = environment;
    this.listener = listener;
    nodes = new NodeDirectory(environment, options.nodes(), options.followHints());
    cluster = options.cluster();
    tokens =
        options.tokens() == null ? null : new Tokens(environment, options.tokens(), this::present);
  }

  void start() {
    if (tokens != null) {
      tokens.renew();
    }
    dial();
  }

  /** Null between connections. Any thread may ask. */
  @Nullable URI connectedNode() {
    return connectedNode;
  }

  /** Why the last connection ended or failed. */
  String lastProblem() {
    return lastProblem;
  }

  /** Sends on the current connection, if there is one. */
  void send(byte[] message) {
    if (current != null && current.hello != null) {
      current.socket.send(message);
    }
  }

  /** The node has done useful work, which a greeting alone does not show. */
  void confirmWorking() {
    failures = 0;
    silences = 0;
  }

  /** Leaves the current node, and tries another after a back-off of at least this long. */
  void move(String reason, long leastWaitMillis) {
    Connection left = current;
    if (left == null) {
      return;
    }
    current = null;
    connectedNode = null;
    left.close();
    nodes.failed(left.node);
    lastProblem = left.node + " " + reason;
    LOG.log(System.Logger.Level.DEBUG, lastProblem);
    if (spare != null && spare.hello != null) {
      settle(spare, spare.hello);
      return;
    }
    long backoffMillis = Backoff.RECONNECT.delayMillis(failures++, environment.random());
    redial = environment.schedule(Math.max(0, leastWaitMillis) + backoffMillis, this::dial);
    if (left.hello != null) {
      listener.onDisconnected(lastProblem);
    }
  }

  /** Leaves a node that has refused something. */
  void move(Failure refusal) {
    move(
        "answered " + refusal.code().wireName() + ": " + refusal.message(),
        refusal.retryAfterMillis());
  }

  void close() {
    redial.cancel();
    dropSpare();
    if (current != null) {
      current.close();
    }
    if (tokens != null) {
      tokens.close();
    }
    current = null;
    connectedNode = null;
  }

  private void dial() {
    // In a storm of connections a healthy node may be slow to greet, so patience grows with
    // silences.
    int patience = Math.min(1 + silences / nodes.size(), MOST_HELLO_PATIENCE);
    current = new Connection(nodes.next(), SILENCE_MILLIS * patience);
  }

  private void present(String token) {
    if (current != null && current.isOpen) {
      current.socket.send(RequestJson.encode(new Request.Auth(Protocol.NO_ID, token)));
    }
  }

  private void receive(Connection connection, Response response) {
    if (response instanceof Response.Refused refused) {
      nodes.learn(refused.nodes());
      if (refused.id() == Protocol.NO_ID || refused.failure().code() == ErrorCode.UNAUTHORIZED) {
        refuse(refused.failure());
        return;
      }
    }
    if (connection.hello != null) {
      listener.onResponse(response);
    } else if (response instanceof Response.Hello hello) {
      greet(connection, hello);
    }
  }

  /** Takes a refusal of the whole connection. */
  private void refuse(Failure failure) {
    if (failure.code().isTransient()) {
      move(failure);
    } else if (failure.code() == ErrorCode.UNAUTHORIZED && tokens != null) {
      reject(failure, 2);
      tokens.renew();
    } else {
      reject(failure, failure.code() == ErrorCode.UNAUTHORIZED ? 1 : nodes.size());
    }
  }

  /** Moves on, and gives up on the session's work once this has happened so often in a row. */
  private void reject(Failure failure, int attempts) {
    boolean hasFallback = spare != null;
    move(failure);
    if (!hasFallback && ++rejections >= attempts) {
      listener.onRejected(failure);
    }
  }

  private void greet(Connection connection, Response.Hello hello) {
    if (hello.protocol() != Protocol.VERSION) {
      refuse(
          new Failure(
              ErrorCode.UNSUPPORTED,
              "the node speaks protocol %d, and this client speaks %d"
                  .formatted(hello.protocol(), Protocol.VERSION)));
      return;
    }
    if (cluster != null && !cluster.equals(hello.cluster())) {
      refuse(
          new Failure(
              ErrorCode.WRONG_CLUSTER,
              "the node is in cluster %s, and this client's revisions are those of %s"
                  .formatted(hello.cluster(), cluster)));
      return;
    }
    cluster = hello.cluster();
    rejections = 0;
    connection.hello = hello;
    connection.watchSilence(SILENCE_MILLIS);
    nodes.reached(connection.node);
    nodes.learn(hello.nodes());
    URI home = hasSpread ? connection.node : nodes.spreadFrom(connection.node);
    hasSpread = true;
    if (home.equals(connection.node)) {
      dropSpare();
      settle(connection, hello);
    } else {
      spare = connection;
      current = new Connection(home, SPREAD_MILLIS);
    }
  }

  private void settle(Connection connection, Response.Hello hello) {
    spare = null;
    current = connection;
    connectedNode = connection.node;
    listener.onConnected(hello);
  }

  private void dropSpare() {
    if (spare != null) {
      spare.close();
      spare = null;
    }
  }

  /** One socket, from dialling to closing. Events of one that has been left are ignored. */
  private final class Connection implements Environment.SocketListener {
    final URI node;
    final Environment.Socket socket;
    boolean isOpen;
    Response.@Nullable Hello hello;
    private Environment.Timer watchdog = Environment.Timer.NONE;
    private long heardAtMillis = environment.monotonicMillis();

    Connection(URI node, long helloMillis) {
      this.node = node;
      socket = environment.open(node, this);
      watchSilence(helloMillis);
    }

    void watchSilence(long limitMillis) {
      watchdog.cancel();
      long leftMillis = heardAtMillis + limitMillis - environment.monotonicMillis();
      if (leftMillis > 0) {
        watchdog = environment.schedule(leftMillis, () -> watchSilence(limitMillis));
        return;
      }
      silences++;
      if (hello == null && isOpen && tokens == null) {
        onClose("sent no greeting in " + limitMillis + " ms; it may want a token");
      } else {
        onClose("was silent for " + limitMillis + " ms");
      }
    }

    void close() {
      watchdog.cancel();
      socket.close();
    }

    @Override
    public void onOpen() {
      isOpen = true;
      String token = tokens == null ? null : tokens.current();
      if (this == current && token != null) {
        present(token);
      }
    }

    @Override
    public void onProgress() {
      heardAtMillis = environment.monotonicMillis();
    }

    @Override
    public void onBacklog(long millis) {
      if (this == current) {
        listener.onBacklog(millis);
      }
    }

    @Override
    public void onMessage(byte[] message) {
      onProgress();
      if (this != current) {
        return;
      }
      try {
        receive(this, ResponseJson.decode(message, 0, message.length));
      } catch (ProtocolViolation e) {
        LOG.log(System.Logger.Level.WARNING, node + " broke the protocol: " + e.getMessage());
        onClose("broke the protocol: " + e.getMessage());
      }
    }

    @Override
    public void onClose(String reason) {
      if (this == current) {
        move(reason, 0);
      } else if (this == spare) {
        dropSpare();
      }
    }
  }
}
