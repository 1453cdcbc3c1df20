package dev.abreast.client;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.protocol.Request;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A watched group. It follows its client from node to node. Any thread may use it. */
public final class Group implements AutoCloseable {
  private final Watch watch;
  private final Supplier<CompletableFuture<?>> afterOpenCommits;

  Group(Watch watch, Supplier<CompletableFuture<?>> afterOpenCommits) {
    this.afterOpenCommits = afterOpenCommits;
    this.watch = watch;
  }

  /** The newest state; empty until the first has arrived. */
  public Optional<GroupState> state() {
    return Optional.ofNullable(watch.state());
  }

  /** The first state at this revision or later, such as that of a commit. */
  public CompletableFuture<GroupState> sync(long minRevision) {
    return submit(done -> watch.sync(Math.max(0, minRevision), done));
  }

  /** The first state that shows this client's commits so far. It waits for those still open. */
  public CompletableFuture<GroupState> sync() {
    return afterOpenCommits.get().thenCompose(done -> sync(watch.session.writtenRevision()));
  }

  /**
   * Adds or replaces some members and drops others, all in one state, which the future gives. If it
   * fails, the group goes on as it was. Calls that wait for an earlier one are merged, so that
   * state may already have the parameters of a later call.
   */
  public CompletableFuture<GroupState> modify(Map<String, Member> set, List<String> drop) {
    var request = new Request.Modify(0, Parameters.detach(set), List.copyOf(drop));
    Client.encode(request);
    return submit(done -> watch.modify(request.set(), request.drop(), done));
  }

  /**
   * Completes when the group or its client is closed. Fails with an {@link AbreastException} if the
   * cluster ends the group for good, as for a faulty query, or if the client was already closed.
   */
  public CompletableFuture<Void> ended() {
    return watch.ended.copy();
  }

  /** Frees the node of the group, whose state stays and turns stale, until it is resumed. */
  public void pause() {
    watch.session.submit(() -> watch.session.pause(watch), () -> {});
  }

  public void resume() {
    watch.session.submit(() -> watch.session.resume(watch), () -> {});
  }

  @Override
  public void close() {
    watch.close(new Failure(ErrorCode.UNAVAILABLE, "the group is closed"));
  }

  private CompletableFuture<GroupState> submit(Consumer<CompletableFuture<GroupState>> task) {
    var done = new CompletableFuture<GroupState>();
    watch.session.submit(
        () -> task.accept(done),
        () -> done.completeExceptionally(new AbreastException(Session.CLOSED)));
    return done;
  }
}
