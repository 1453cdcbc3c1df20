package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.util.ByteBufferCollector;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class JraftSettingsTest {
  @Test
  void theBufferOfALargeAppendIsNotKept() {
    try (var workers = Executors.newSingleThreadExecutor()) {
      JraftSettings.apply(new NodeOptions(), workers, CommitRoom.OF_THIS_PROCESS);
    }
    ByteBufferCollector.allocateByRecyclers(1 << 20).recycle();
    assertThat(ByteBufferCollector.allocateByRecyclers(100).capacity()).isEqualTo(100);
  }
}
