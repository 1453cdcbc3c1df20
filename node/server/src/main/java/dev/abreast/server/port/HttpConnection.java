package dev.abreast.server.port;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ClusterIds;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.JobStep;
import dev.abreast.model.MemoryCharge;
import dev.abreast.model.RetryKey;
import dev.abreast.protocol.JobJson;
import dev.abreast.protocol.Protocol;
import dev.abreast.server.access.Grant;
import dev.abreast.server.access.Role;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpContentException;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.timeout.IdleStateEvent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers one connection's HTTP requests in turn, until one of them opens a WebSocket. */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** Browsers send every cookie of the host, which may serve much else. */
  private static final int HEADER_BYTES = 32 << 10;

  private static final Pattern RETRY_KEY = Pattern.compile("[A-Za-z0-9-]{1,64}");

  private final Backend backend;
  private final List<Route> routes;
  private final SocketThread thread;
  private final ReadControl readControl;
  private final HttpReads reads;
  private final Queue<FullHttpRequest> waiting = new ArrayDeque<>();
  private @Nullable CompletableFuture<Reply> running;

  /** How much of the answer was unsent when the connection was last looked at. */
  private long lastUnsentBytes;

  /** Adds the handlers that speak HTTP to the end of a pipeline. */
  static void addTo(
      ChannelPipeline pipeline,
      Backend backend,
      List<Route> routes,
      SocketThread thread,
      ReadControl readControl) {
    var connection = new HttpConnection(backend, routes, thread, readControl);
    var headers = new CountedHeaders(readControl.parts);
    pipeline.addLast(
        connection.reads,
        new HttpServerCodec(
            new HttpDecoderConfig()
                .setMaxHeaderSize(HEADER_BYTES)
                .setHeadersFactory(headers)
                .setTrailersFactory(headers)),
        new BodyAggregator(backend.gate(), readControl.parts),
        connection);
  }

  private HttpConnection(
      Backend backend, List<Route> routes, SocketThread thread, ReadControl readControl) {
    this.backend = backend;
    this.routes = routes;
    this.thread = thread;
    this.readControl = readControl;
    reads = new HttpReads(readControl);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof FullHttpRequest request) {
      readControl.requestRead();
      waiting.add(request);
      next(context);
    } else {
      SocketConnection.refuseEarlyBytes(context, message);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Failure refusal && running == null) {
      readControl.discardTheRest();
      running = CompletableFuture.completedFuture(Reply.of(refusal));
      send(context, running.join(), null, false);
    } else if (event instanceof Failure || (event instanceof IdleStateEvent && isIdle(context))) {
      var _ = context.close();
    }
  }

  /** Netty sees a write only once it has ended, which on a slow link may take many minutes. */
  private boolean isIdle(ChannelHandlerContext context) {
    long before = lastUnsentBytes;
    lastUnsentBytes = Backlog.unsentBytes(context.channel());
    boolean isBeingRead = lastUnsentBytes > 0 && lastUnsentBytes < before;
    return !isBeingRead && (running == null || running.isDone());
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    waiting.forEach(FullHttpRequest::release);
    waiting.clear();
    if (running != null) {
      running.cancel(false);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
    SocketThread.drop(context.channel(), problem);
  }

  private void next(ChannelHandlerContext context) {
    if (running == null && !waiting.isEmpty()) {
      start(context, waiting.remove());
    }
    reads.setPaused(!waiting.isEmpty());
  }

  private void start(ChannelHandlerContext context, FullHttpRequest request) {
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    boolean readable = request.decoderResult().isSuccess();
    boolean isHandshake = readable && path(request).equals(Protocol.WEBSOCKET_PATH);
    boolean keepAlive = readable && !isHandshake && HttpUtil.isKeepAlive(request);
    CompletableFuture<Reply> reply;
    try {
      if (isHandshake) {
        RequestScope.require(request, backend);
        SocketConnection.open(context, request, backend, thread, readControl);
        return;
      }
      reply = answer(context.channel(), request);
    } catch (AbreastException e) {
      reply = CompletableFuture.failedFuture(e);
    } catch (WebSocketHandshakeException e) {
      reply =
          refuse(426, Protocol.WEBSOCKET_PATH + " takes only a WebSocket handshake")
              .thenApply(r ->
                  r.with(HttpHeaderNames.UPGRADE, "websocket")
                      .with(HttpHeaderNames.SEC_WEBSOCKET_VERSION, SocketConnection.VERSION));
    } finally {
      request.release();
    }
    running = reply;
    var _ =
        reply.whenComplete((done, problem) ->
            thread.execute(() -> {
              readControl.release();
              if (problem == null) {
                send(context, done, origin, keepAlive);
              } else if (!(problem instanceof CancellationException)) {
                AbreastException.find(problem)
                    .ifPresentOrElse(
                        failure -> send(context, Reply.of(failure), origin, keepAlive),
                        () -> SocketThread.drop(context.channel(), problem));
              }
            }));
  }

  private CompletableFuture<Reply> answer(Channel channel, FullHttpRequest request) {
    Throwable unreadable = request.decoderResult().cause();
    if (unreadable instanceof TooLongHttpContentException) {
      require(backend.gate().admit(request.headers()), Role.CONSOLE);
      throw new AbreastException(BodyAggregator.TOO_LARGE);
    } else if (unreadable instanceof TooLongHttpHeaderException) {
      return refuse(
          431,
          "the headers, with any cookies, are past %d bytes or %d lines"
              .formatted(HEADER_BYTES, CountedHeaders.MOST));
    } else if (unreadable != null) {
      return refuse(400, "this is not a well-formed HTTP request");
    }
    Optional<Grant> grant = backend.gate().admit(request.headers());
    grant.ifPresent(granted -> backend.traffic().counts.admit(channel, granted));
    if (isPreflight(request)) {
      return CompletableFuture.completedFuture(
          new Reply(204, "text/plain", new byte[0])
              .with(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type"));
    }
    String path = path(request);
    Route route =
        routes.stream()
            .filter(r -> r.serves(path) && r.method().equals(request.method()))
            .findAny()
            .orElse(null);
    if (route == null) {
      return refuseUnknown(path);
    }
    Role role = route.role();
    if (role != null) {
      require(grant, role);
    }
    RequestScope.require(request, backend);
    String target = request.uri();
    String cluster = ClusterIds.inPath(target);
    if (cluster != null && target.equals(ClusterIds.url("", cluster))) {
      // The page's links are relative, and would replace the id.
      return CompletableFuture.completedFuture(
          new Reply(307, "text/plain", new byte[0]).with(HttpHeaderNames.LOCATION, cluster + "/"));
    }
    Grant sender = grant.orElse(Grant.STRANGER);
    RetryKey key = retryKey(request);
    long since = unchangedSince(request);
    List<JobStep> steps = jobSteps(request);
    Map<String, List<String>> parameters = SocketConnection.parametersOf(request);
    byte[] body = ByteBufUtil.getBytes(request.content());
    if (body.length < Backend.LARGE_REQUEST_BYTES) {
      return route
          .endpoint()
          .answer(
              new Route.Body(path, body, MemoryCharge.NONE, sender, key, since, steps, parameters));
    }
    var started = new CompletableFuture<CompletableFuture<Reply>>();
    backend
        .background()
        .decode(
            charge ->
                route
                    .endpoint()
                    .answer(
                        new Route.Body(path, body, charge, sender, key, since, steps, parameters)),
            Runnable::run,
            (reply, problem) -> {
              var _ =
                  problem == null
                      ? started.complete(reply)
                      : started.completeExceptionally(problem);
            });
    CompletableFuture<Reply> whole = started.thenCompose(reply -> reply);
    // A composed future does not pass its cancelling on.
    var _ =
        whole.whenComplete((_, _) -> {
          if (whole.isCancelled()) {
            var _ = started.thenAccept(reply -> reply.cancel(false));
          }
        });
    return whole;
  }

  private CompletableFuture<Reply> refuseUnknown(String path) {
    String methods =
        routes.stream()
            .filter(route -> route.serves(path))
            .map(route -> route.method().name())
            .collect(Collectors.joining(", "));
    return methods.isEmpty()
        ? refuse(404, "no such path; try " + routes.stream().map(Route::path).distinct().toList())
        : refuse(405, path + " takes " + methods)
            .thenApply(reply -> reply.with(HttpHeaderNames.ALLOW, methods));
  }

  private void send(
      ChannelHandlerContext context, Reply reply, @Nullable String origin, boolean keepAlive) {
    if (origin != null && backend.gate().sharesWith(origin)) {
      reply.with(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin);
    }
    reply.with(HttpHeaderNames.CONNECTION, keepAlive ? "keep-alive" : "close");
    Reply.Download longBody = reply.longBody();
    int bytes = reply.response().content().readableBytes();
    if (bytes >= Backend.LARGE_ANSWER_BYTES) {
      MessageMemory.Share share = backend.traffic().answers.tryTake(context.channel(), bytes);
      if (share == null) {
        send(context, Reply.of(reply.ifNoRoom()), origin, keepAlive);
      } else {
        ChannelFuture sent = context.writeAndFlush(reply.response());
        afterReply(context, sent.addListener(_ -> share.release()), keepAlive);
      }
    } else if (longBody == null) {
      afterReply(context, context.writeAndFlush(reply.response()), keepAlive);
    } else {
      ChunkedResponse.start(
          context.channel(),
          reply.response(),
          longBody,
          sent -> afterReply(context, sent, keepAlive),
          refusal -> thread.execute(() -> send(context, refusal, origin, keepAlive)));
    }
  }

  private void afterReply(ChannelHandlerContext context, ChannelFuture sent, boolean keepAlive) {
    lastUnsentBytes = Backlog.unsentBytes(context.channel());
    var _ =
        sent.addListener(written -> {
          if (!written.isSuccess()) {
            var _ = context.close();
          } else if (keepAlive) {
            running = null;
            next(context);
          } else {
            thread.linger(context.channel());
          }
        });
  }

  private static void require(Optional<Grant> grant, Role role) {
    grant
        .orElseThrow(() ->
            new AbreastException(
                ErrorCode.UNAUTHORIZED, "send a token as 'Authorization: Bearer TOKEN'"))
        .require(role);
  }

  private static boolean isPreflight(FullHttpRequest request) {
    return request.method().equals(HttpMethod.OPTIONS)
        && request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
  }

  private static @Nullable RetryKey retryKey(FullHttpRequest request) {
    String writer = request.headers().get(Protocol.RETRY_KEY_HEADER);
    if (writer != null && !RETRY_KEY.matcher(writer).matches()) {
      throw new AbreastException(
          ErrorCode.BAD_REQUEST,
          Protocol.RETRY_KEY_HEADER + " needs 1 to 64 letters, digits or hyphens");
    }
    return writer == null ? null : new RetryKey(writer, 1);
  }

  private static List<JobStep> jobSteps(FullHttpRequest request) {
    String text = request.headers().get(Protocol.JOBS_HEADER);
    byte[] json = text == null ? null : text.getBytes(StandardCharsets.ISO_8859_1);
    return json == null ? List.of() : JobJson.decode(json, 0, json.length);
  }

  private static long unchangedSince(FullHttpRequest request) {
    String revision = request.headers().get(Protocol.UNCHANGED_SINCE_HEADER);
    if (revision != null && !revision.matches("[0-9]{1,18}")) {
      throw new AbreastException(
          ErrorCode.BAD_REQUEST, Protocol.UNCHANGED_SINCE_HEADER + " needs a revision");
    }
    return revision == null ? Long.MAX_VALUE : Long.parseLong(revision);
  }

  private static String path(FullHttpRequest request) {
    return ClusterIds.routeOf(new QueryStringDecoder(request.uri()).rawPath());
  }

  private static CompletableFuture<Reply> refuse(int status, String message) {
    return CompletableFuture.completedFuture(
        Reply.error(status, new Failure(ErrorCode.BAD_REQUEST, message)));
  }
}
