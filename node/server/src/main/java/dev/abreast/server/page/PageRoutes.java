package dev.abreast.server.page;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_SECURITY_POLICY;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.Graph;
import dev.abreast.live.budget.RequestMemory;
import dev.abreast.live.context.Context;
import dev.abreast.live.terms.Refusals;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Freshness;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.server.Status;
import dev.abreast.server.access.Role;
import dev.abreast.server.port.Backend;
import dev.abreast.server.port.Reply;
import dev.abreast.server.port.Route;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves the node's page, the graph's names, and notices. */
public record PageRoutes(Backend backend) {
  /** The page holds a token, so it runs only its own scripts, and speaks only to its own node. */
  private static final String POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  public List<Route> routes() {
    return List.of(
        new Route(GET, "/", null, _ -> file(PageFiles.FOLDER + "index.html")),
        new Route(GET, PageFiles.FOLDER + Route.ANY_REST, null, request -> file(request.path())),
        new Route(GET, "/v1/schema", Role.READ, _ -> schema()),
        new Route(POST, "/v1/notices", Role.READ, this::notices));
  }

  private CompletableFuture<Reply> file(String path) {
    return CompletableFuture.supplyAsync(
        () ->
            PageFiles.read(path)
                .map(file -> new Reply(200, file.contentType(), file.bytes()))
                .orElseGet(() -> new Reply(404, "text/plain", "no such file\n".getBytes(UTF_8)))
                .with(CONTENT_SECURITY_POLICY, POLICY),
        backend.background());
  }

  private CompletableFuture<Reply> schema() {
    backend.requireVerified();
    return study(graph -> Schema.of(graph.pinNewest()));
  }

  private CompletableFuture<Reply> notices(Route.Body body) {
    Request.Query query =
        RequestJson.decodeQuery(body.bytes(), backend.replication().clusterId(), body.charge());
    backend.requireVerified();
    Context context = backend.engine().context;
    Map<String, String> texts = NameChecker.textsOf(query.members(), context.graph.definitions());
    long bytes = RequestMemory.weighValue(texts);
    if (!context.requests.reserve(bytes)) {
      throw new AbreastException(Refusals.outOfMemory());
    }
    boolean mustBeLatest = query.freshness() instanceof Freshness.Latest;
    CompletableFuture<Reply> reply =
        (mustBeLatest ? backend.awaitLatest() : CompletableFuture.completedFuture(true))
            .thenCompose(_ ->
                study(graph -> new Notice.Answer(NameChecker.check(texts, graph.pinNewest()))));
    // A client that leaves cancels the copy, while the texts still wait.
    return reply.whenComplete((_, _) -> context.requests.release(bytes)).copy();
  }

  /** Reads the graph where one-off queries do, taking turns with the long ones. */
  private CompletableFuture<Reply> study(Function<Graph, Object> answer) {
    Context context = backend.engine().context;
    return CompletableFuture.supplyAsync(
        () -> Reply.json(Status.JSON.writeValueAsBytes(answer.apply(context.readableGraph()))),
        task ->
            context.slowLane.grind(() -> {
              task.run();
              return true;
            }));
  }
}
