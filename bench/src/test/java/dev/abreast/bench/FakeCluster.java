package dev.abreast.bench;

import dev.abreast.bench.net.BareServer;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Rows;
import dev.abreast.protocol.MemberUpdate;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler.HandshakeComplete;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Speaks the protocol on one thread, with one planted fault. Whatever the query, a member's only
 * value is the revision divided by {@link #PERIOD}, plus any parameter {@code k}.
 */
final class FakeCluster implements AutoCloseable {
  static final int PERIOD = 10;

  /** The revision at which the faults that happen once do. */
  static final int FAULT_REVISION = 105;

  enum Fault {
    NONE,
    WRONG_BASE,
    WRONG_ROW,
    LATE_FIRST,
    REPEATED_PUSH,
    STALE_SNAPSHOT,
    REUSED_REVISION,
    STALE_READ,
    OLD_PARAMETERS,
    UNSENT_PANEL,
    REFUSED_CHANGE,
    ENDED_GROUP,
    SHED_BEFORE_SYNC,
    DROPPED_CONNECTIONS,
    OVERLOADED_ONCE
  }

  final BareServer server = new BareServer(1, Connection::new);

  /** The id of the vertex in each applied commit's first change. */
  final List<Object> applied = new ArrayList<>();

  /** The subscriptions that resumed nothing. */
  final List<Request.Subscribe> newGroups = new ArrayList<>();

  private final Fault fault;
  private final List<Connection> connections = new ArrayList<>();
  private final Map<RetryKey, Outcome> outcomes = new HashMap<>();
  private long revision;
  private boolean faulted;

  FakeCluster(Fault fault) {
    this.fault = fault;
  }

  @Override
  public void close() {
    server.close();
  }

  private static Map<String, MemberResult> results(Map<String, Member> members, long revision) {
    Map<String, MemberResult> results = new LinkedHashMap<>();
    members.forEach((name, member) ->
        results.put(name, new Rows(List.of("n"), List.of(List.of(value(member, revision))))));
    return results;
  }

  private static long value(Member member, long revision) {
    return revision / PERIOD + (Long) member.params().getOrDefault("k", 0L);
  }

  private boolean strikes(Fault which) {
    boolean now = fault == which && !faulted && revision >= FAULT_REVISION;
    faulted |= now;
    return now;
  }

  private Outcome apply(Commit commit) {
    if (!commit.guards().isEmpty()) {
      return new Failure(ErrorCode.GUARD_FAILED, "every guard fails here");
    }
    applied.add(((Change.Put) commit.changes().getFirst()).vertex().id());
    if (!strikes(Fault.REUSED_REVISION)) {
      revision++;
    }
    if (revision % PERIOD == PERIOD / 2) {
      connections.forEach(Connection::push);
    }
    if (strikes(Fault.DROPPED_CONNECTIONS)) {
      for (Connection connection : List.copyOf(connections)) {
        var _ = connection.channel.close();
      }
    }
    return new Committed(revision, revision);
  }

  private final class Connection extends SimpleChannelInboundHandler<Object> {
    private Channel channel;
    private Request.Subscribe group;
    private Map<String, Member> members;
    private Request.Modify modify;
    private long modifies;
    private long pushed;

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof HandshakeComplete) {
        channel = context.channel();
        connections.add(this);
        List<String> features = fault == Fault.SHED_BEFORE_SYNC ? List.of("placement") : List.of();
        send(
            new Response.Hello(
                Protocol.VERSION,
                "fake",
                "fake",
                revision,
                List.of(),
                features,
                Protocol.NONE,
                0,
                1,
                false,
                false,
                null,
                Protocol.NONE,
                Protocol.SILENCE_MILLIS));
        var _ =
            context
                .executor()
                .scheduleAtFixedRate(
                    () -> send(new Response.Alive()), 0, 500, TimeUnit.MILLISECONDS);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
      var _ = context.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      if (message instanceof FullHttpRequest) {
        long served = fault == Fault.STALE_READ ? revision / 2 : revision;
        byte[] body = ResponseJson.encodeBody(new Response.Result(0, served, served, Map.of()));
        var response =
            new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(body));
        HttpUtil.setContentLength(response, body.length);
        var _ = context.writeAndFlush(response);
      } else if (channel.isOpen()) {
        byte[] json = ByteBufUtil.getBytes(((TextWebSocketFrame) message).content());
        handle(RequestJson.decode(json, 0, json.length, "fake"));
      }
    }

    private void handle(Request request) {
      switch (request) {
        case Request.Commit(long id, Commit commit, _) ->
            send(
                Response.of(
                    id,
                    strikes(Fault.OVERLOADED_ONCE)
                        ? new Failure(ErrorCode.OVERLOADED, "busy")
                        : outcomes.computeIfAbsent(commit.retryKey(), _ -> apply(commit))));
        case Request.Query(long id, var members, Freshness.Exactly(long at), _, _, _, _) ->
            send(new Response.Result(id, at, at, results(members, at)));
        case Request.Subscribe subscribe -> subscribe(subscribe);
        case Request.Sync sync when strikes(Fault.SHED_BEFORE_SYNC) -> {
          Failure shed = new Failure(ErrorCode.OVERLOADED, "busy").retryAfter(500);
          send(new Response.Refused(sync.id(), shed));
          send(new Response.Refused(sync.id(), new Failure(ErrorCode.BAD_REQUEST, "no group")));
        }
        case Request.Sync _ -> push();
        case Request.Modify asked when fault == Fault.REFUSED_CHANGE ->
            send(Response.Refused.modify(asked.id(), new Failure(ErrorCode.OVERLOADED, "busy")));
        case Request.Modify asked -> {
          modify = asked;
          revision += pushed == revision ? 1 : 0;
          push();
        }
        case Request.Invalid invalid -> send(invalid.answer());
        default -> throw new AssertionError(request);
      }
    }

    private void subscribe(Request.Subscribe subscribe) {
      group = subscribe;
      members = new HashMap<>(group.members());
      send(new Response.Subscribed(group.id()));
      pushed = subscribe.after();
      if (pushed == Protocol.NONE) {
        newGroups.add(subscribe);
        pushed = fault == Fault.STALE_SNAPSHOT ? revision - 1 : revision;
        send(
            new Response.Snapshot(
                group.id(),
                pushed,
                pushed,
                Protocol.NONE,
                Protocol.NONE,
                Protocol.NONE,
                "f",
                results(group.members(), pushed)));
      }
      push();
    }

    private void push() {
      if (group == null || pushed == revision) {
        return;
      }
      if (strikes(Fault.ENDED_GROUP)) {
        send(new Response.Refused(group.id(), new Failure(ErrorCode.TOO_EXPENSIVE, "too much")));
      }
      Map<String, MemberUpdate> updates = new HashMap<>();
      long first = (pushed / PERIOD + 1) * PERIOD;
      if (first <= revision) {
        members.forEach((name, member) -> {
          long value = value(member, revision) + (fault == Fault.WRONG_ROW ? 1 : 0);
          var insert = new MemberUpdate.Insert(0, List.of(value));
          updates.put(name, new MemberUpdate.Edit(List.of(0), List.of(insert), 1));
        });
      }
      long version = Protocol.NONE;
      if (modify != null) {
        members.putAll(fault == Fault.OLD_PARAMETERS ? Map.of() : modify.set());
        if (fault != Fault.UNSENT_PANEL) {
          results(members, revision)
              .forEach((name, rows) -> updates.put(name, new MemberUpdate.Whole(rows)));
        }
        first = pushed + 1;
        version = ++modifies;
        modify = null;
      }
      Response delta =
          new Response.Delta(
              group.id(),
              revision,
              strikes(Fault.WRONG_BASE) ? pushed - 1 : pushed,
              revision,
              Protocol.NONE,
              updates.isEmpty() ? Protocol.NONE : fault == Fault.LATE_FIRST ? revision : first,
              version,
              version == Protocol.NONE ? null : "f" + version,
              updates);
      pushed = revision;
      send(delta);
      if (strikes(Fault.REPEATED_PUSH)) {
        send(delta);
      }
    }

    private void send(Response response) {
      var _ =
          channel.writeAndFlush(
              new TextWebSocketFrame(Unpooled.wrappedBuffer(ResponseJson.encode(response))));
    }
  }
}
