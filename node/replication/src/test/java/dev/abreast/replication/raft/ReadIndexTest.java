package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ReadIndexTest extends PlayedVotersTestBase {
  /** JRaft could otherwise take one follower's yes for another's refusal as well. */
  @Test
  void theAnswersToHeartbeatsReachJRaftOneAtATime() throws Exception {
    Played first = play(4);
    start();
    AtomicInteger inside = new AtomicInteger();
    AtomicInteger most = new AtomicInteger();
    CountDownLatch answered = new CountDownLatch(others.size());
    InvokeCallback closure =
        (_, _) -> {
          most.accumulateAndGet(inside.incrementAndGet(), Math::max);
          LockSupport.parkNanos(100_000_000);
          inside.decrementAndGet();
          answered.countDown();
        };
    AppendEntriesRequest heartbeat = new JraftOverrides(self, null).ping(1);

    try (ExecutorService workers = DaemonThreads.onDemand("test")) {
      RaftConfig config = configOf(first.address);
      var parts =
          new RunningRaft.Parts(
              config, null, null, new Exclusion(self, 1), machine, first.transport, workers, null);
      Exchange exchange = new Exchange(parts, null, new JraftOverrides(self, null), null, null);
      for (Played follower : others) {
        follower.obeys = _ -> true;
        exchange.send(follower.address, heartbeat, 0, closure);
      }
      answered.await();
    }

    assertThat(most).hasValue(1);
  }
}
