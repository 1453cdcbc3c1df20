package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes of a leader's unanswered appends, each of which may hold its own copy of its
 * entries. While they fill their room, a follower gets an append only once it has answered all its
 * earlier ones. So none waits for another follower, and heartbeats and votes wait for nothing. Any
 * thread may call it.
 *
 * <p>JRaft can only bound the number of appends, so this answers for that setting.
 *
 * <p>Test: {@code AppendWindowTest}.
 */
final class AppendWindow extends RaftOptions {
  private final long roomBytes;
  private final AtomicLong unansweredBytes = new AtomicLong();

  AppendWindow(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  /**
   * Counts an append until the result, which stands in for {@code callback}, has returned. JRaft
   * holds the bytes that long, and an answer may wait for the thread that is sending more.
   */
  InvokeCallback charge(int bytes, InvokeCallback callback) {
    unansweredBytes.addAndGet(bytes);
    return (answer, error) -> {
      try {
        callback.complete(answer, error);
      } finally {
        unansweredBytes.addAndGet(-bytes);
      }
    };
  }

  /**
   * JRaft asks before it builds an append for a follower that has yet to answer another, and asks
   * again after each answer. It also bounds the answers that it holds by this number, and there
   * zero would make it discard them all.
   */
  @Override
  public int getMaxReplicatorInflightMsgs() {
    return unansweredBytes.get() >= roomBytes && isAboutToSend()
        ? 0
        : super.getMaxReplicatorInflightMsgs();
  }

  private static boolean isAboutToSend() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("getNextSendIndex")));
  }
}
