package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import dev.abreast.replication.peer.Address;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's appends. A voter that is joining or leaving gets an entry only once a majority
 * of the voters that stay have it on disk. Any thread may call it.
 *
 * <p>A starting voter asks only those that the longest log names. Without this gate a newcomer
 * could stand, and count a vote that has been forgotten, while no other log names it. And a leaving
 * voter, which may not stand, could have the longest log, and leave nobody who can win. {@code
 * testing/spec/} finds both.
 */
final class ChangeGate {
  private static final long POLL_MILLIS = 1;

  private final Address self;
  private final RaftDisk disk;
  private final Transport transport;
  private final Supplier<Membership> membership;
  private final Map<Address, LogPosition> matched = new ConcurrentHashMap<>();

  /** JRaft has only a few appends to each voter unanswered, which bounds these queues. */
  private final Map<Address, Queue<Append>> held = new HashMap<>();

  private record Append(
      AppendEntriesRequest request,
      Membership members,
      long timeoutMillis,
      long sinceNanos,
      Consumer<Object> onAnswer) {}

  ChangeGate(Address self, RaftDisk disk, Transport transport, Supplier<Membership> membership) {
    this.self = self;
    this.disk = disk;
    this.transport = transport;
    this.membership = membership;
  }

  /** Sends an append as soon as it may go. Calls for one voter come one at a time, in order. */
  void send(Address to, AppendEntriesRequest request, long timeoutMillis, Consumer<Object> done) {
    Append append = new Append(request, membership.get(), timeoutMillis, System.nanoTime(), done);
    if (!hold(to, append)) {
      call(to, append);
    }
  }

  /** The index up to which the others of these voters have acknowledged this one's appends. */
  long heldByAll(List<Address> voters) {
    return voters.stream()
        .filter(voter -> !voter.equals(self))
        .mapToLong(voter -> matched.getOrDefault(voter, LogPosition.NONE).index())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private synchronized boolean hold(Address to, Append append) {
    if (!held.containsKey(to)) {
      if (mayGo(to, append)) {
        return false;
      }
      held.put(to, new ArrayDeque<>());
      transport.after(POLL_MILLIS, () -> release(to));
    }
    return held.get(to).add(append);
  }

  private void release(Address to) {
    for (Append failed = sendWhatMayGo(to); failed != null; failed = sendWhatMayGo(to)) {
      failed
          .onAnswer()
          .accept(RaftMessages.refusal("a majority of the other voters lacks the entry"));
    }
  }

  /** Stops at the first append that can never go, and returns it. */
  private synchronized @Nullable Append sendWhatMayGo(Address to) {
    Queue<Append> waiting = held.remove(to);
    while (waiting != null && !waiting.isEmpty()) {
      Append next = waiting.element();
      if (mayGo(to, next)) {
        call(to, waiting.remove());
        continue;
      }
      held.put(to, waiting);
      if (next.request().getTerm() != disk.vote().term()
          || System.nanoTime() - next.sinceNanos() > MILLISECONDS.toNanos(next.timeoutMillis())) {
        return waiting.remove();
      }
      transport.after(POLL_MILLIS, () -> release(to));
      break;
    }
    return null;
  }

  private boolean mayGo(Address to, Append append) {
    AppendEntriesRequest request = append.request();
    List<Address> staying = append.members().staying();
    long end = LogPosition.endOf(request).index();
    if (staying.contains(to)
        || request.getEntriesCount() == 0
        || end <= request.getCommittedIndex()) {
      return true;
    }
    // As with a commit, only an entry of the leader's own term is safe from being overwritten.
    LogPosition needed = new LogPosition(request.getTerm(), end);
    matched.put(self, disk.position());
    return staying.stream()
            .filter(voter -> !matched.getOrDefault(voter, LogPosition.NONE).isBelow(needed))
            .count()
        >= Peers.majorityOf(staying);
  }

  private void call(Address to, Append append) {
    // The request's buffer is large, and need not live until the answer.
    LogPosition end = LogPosition.endOf(append.request());
    boolean hasEntries = append.request().getEntriesCount() > 0;
    Consumer<Object> done = append.onAnswer();
    transport.call(
        to,
        Transport.Channel.BULK,
        append.request(),
        append.timeoutMillis(),
        answer -> {
          if (hasEntries && answer instanceof AppendEntriesResponse stored && stored.getSuccess()) {
            matched.put(to, end);
          }
          done.accept(answer);
        });
  }
}
