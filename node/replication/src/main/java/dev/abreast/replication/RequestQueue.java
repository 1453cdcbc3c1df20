package dev.abreast.replication;

import dev.abreast.graph.CommitFormat;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.replication.feed.Feed;
import dev.abreast.replication.peer.Errands;
import dev.abreast.replication.raft.CommitRoom;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Where the server's threads leave commits and fresh reads for the feed's thread, which takes all
 * that it finds as one batch. A thread that collects {@link Errands} wakes it once for all its
 * commits.
 */
final class RequestQueue {
  /** The feed's thread empties the inbox at once, so only a stall of it can reach this bound. */
  private static final long MAX_BYTES = CommitRoom.OF_THIS_PROCESS.backlogBytes();

  private static final int BATCH_BYTES = 64 << 10;
  private static final Failure FULL =
      new Failure(ErrorCode.OVERLOADED, "commits arrive faster than this node can pass them on")
          .retryAfter(100);
  private static final Failure STOPPED =
      new Failure(ErrorCode.UNAVAILABLE, "this node is stopping; try another");
  private static final Failure NO_LEADER =
      new Failure(
          ErrorCode.UNAVAILABLE,
          "no leader has answered this node for 3 s; try another, or read with \"min\"");

  private static final Failure BEHIND =
      new Failure(ErrorCode.BEHIND, "this node did not reach the leader's newest revision in time");

  @SuppressWarnings("ArrayRecordComponent") // Bytes that are handed on, and never compared.
  private record Letter(byte[] commit, int lane, Consumer<Outcome> answer) {
    void finish(Outcome outcome) {
      answer.accept(outcome);
    }
  }

  private final Feed feed;
  private final Executor feedThread;
  private final Queue<Letter> letters = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final Runnable waker = this::wake;

  /** Each is shared by the reads of one timeout that have come since the feed's thread asked. */
  private final Map<Long, CompletableFuture<Long>> reads = new ConcurrentHashMap<>();

  /**
   * With a lane, names an origin to the log, which keeps its commits in the order of their numbers.
   */
  private final long origin = new SecureRandom().nextLong();

  private long lastNumber;
  private volatile boolean closed;

  RequestQueue(Feed feed, Executor feedThread) {
    this.feed = feed;
    this.feedThread = feedThread;
  }

  void commit(byte[] commit, int lane, Consumer<Outcome> answer) {
    if (bytes.get() > MAX_BYTES) {
      answer.accept(FULL);
      return;
    }
    bytes.addAndGet(commit.length);
    letters.add(new Letter(commit, lane, answer));
    if (!Errands.putOff(waker)) {
      wake();
    }
  }

  CompletableFuture<Long> confirm(long waitMillis) {
    CompletableFuture<Long> shared =
        reads.computeIfAbsent(waitMillis, _ -> new CompletableFuture<>());
    wake();
    return shared.copy();
  }

  /** Refuses what is left, and all that comes later. The feed's thread must have ended. */
  void close() {
    closed = true;
    wake();
  }

  private void wake() {
    if (closed) {
      refuseAll();
    } else if (!drainScheduled.getAndSet(true)) {
      feedThread.execute(this::drain);
    }
  }

  private void drain() {
    drainScheduled.set(false);
    takeReads((waitMillis, read) -> feed.confirm(waitMillis, revision -> answer(read, revision)));
    submitBatch();
    if (!letters.isEmpty()) {
      wake();
    }
  }

  private void submitBatch() {
    List<byte[]> commits = new ArrayList<>();
    List<Consumer<Outcome>> answers = new ArrayList<>();
    long size = 0;
    while (size < BATCH_BYTES && commits.size() < Feed.COMMITS_AT_ONCE) {
      Letter letter = letters.peek();
      if (letter == null || (size > 0 && Feed.isLarge(letter.commit()))) {
        break;
      }
      letters.remove();
      commits.add(CommitFormat.withOrigin(letter.commit(), origin + letter.lane(), ++lastNumber));
      answers.add(letter::finish);
      size += letter.commit().length;
    }
    if (!commits.isEmpty()) {
      bytes.addAndGet(-size);
      feed.submit(
          commits,
          outcomes -> {
            for (int i = 0; i < answers.size(); i++) {
              answers.get(i).accept(outcomes.get(i));
            }
          });
    }
  }

  private void refuseAll() {
    for (Letter letter; (letter = letters.poll()) != null; ) {
      bytes.addAndGet(-letter.commit().length);
      letter.answer().accept(STOPPED);
    }
    takeReads((_, read) -> read.completeExceptionally(new AbreastException(STOPPED)));
  }

  private void takeReads(BiConsumer<Long, CompletableFuture<Long>> taker) {
    for (Long waitMillis : List.copyOf(reads.keySet())) {
      CompletableFuture<Long> read = reads.remove(waitMillis);
      if (read != null) {
        taker.accept(waitMillis, read);
      }
    }
  }

  private static void answer(CompletableFuture<Long> read, long revision) {
    if (revision >= 0) {
      read.complete(revision);
    } else {
      read.completeExceptionally(
          new AbreastException(revision == Feed.BEHIND ? BEHIND : NO_LEADER));
    }
  }
}
