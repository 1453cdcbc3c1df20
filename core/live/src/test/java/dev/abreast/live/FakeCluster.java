package dev.abreast.live;

import dev.abreast.live.terms.ClusterLink;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** A cluster that confirms at once, and only counts the commits that it is asked for. */
final class FakeCluster implements ClusterLink {
  final AtomicInteger commitsAsked = new AtomicInteger();
  volatile LongSupplier acknowledged;
  volatile long lagMillis;
  volatile long silenceMillis;

  /** How far the node's own clock is behind the leader's. */
  volatile long slowMillis;

  FakeCluster(LongSupplier acknowledged) {
    this.acknowledged = acknowledged;
  }

  @Override
  public String clusterId() {
    return "test";
  }

  @Override
  public void confirm(long waitMillis, LongConsumer confirmed, Consumer<Failure> failed) {
    if (silenceMillis > 0) {
      failed.accept(new Failure(ErrorCode.UNAVAILABLE, "no leader"));
    } else {
      confirmed.accept(acknowledged.getAsLong());
    }
  }

  @Override
  public long lagMillis() {
    return lagMillis;
  }

  @Override
  public long silenceMillis() {
    return silenceMillis;
  }

  @Override
  public long clockMillis(long ownMillis) {
    return ownMillis + slowMillis;
  }

  @Override
  public void requestEmptyCommit() {
    commitsAsked.incrementAndGet();
  }
}
