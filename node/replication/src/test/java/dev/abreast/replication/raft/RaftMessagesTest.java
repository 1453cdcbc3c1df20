package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ZeroByteStringHelper;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RaftMessagesTest {
  @Test
  void aLargeAppendIsEncodedAsProtobufWouldButWithoutACopy() {
    byte[] data = new byte[5 << 20];
    new Random(1).nextBytes(data);
    AppendEntriesRequest append =
        AppendEntriesRequest.newBuilder()
            .setGroupId(Exchange.GROUP)
            .setServerId("a:7400")
            .setPeerId("b:7400")
            .setTerm(3)
            .setPrevLogTerm(2)
            .setPrevLogIndex(7)
            .setCommittedIndex(6)
            .addEntries(
                EntryMeta.newBuilder()
                    .setTerm(3)
                    .setType(EntryType.ENTRY_TYPE_DATA)
                    .setDataLen(data.length))
            .setData(ZeroByteStringHelper.wrap(ByteBuffer.wrap(data)))
            .build();

    byte[][] parts = RaftMessages.encode(new RaftMessages.Frame(1, 2, append));

    assertThat(parts[parts.length - 1]).isSameAs(data);
    byte[] body =
        ByteBuffer.allocate(parts[1].length + data.length).put(parts[1]).put(data).array();
    assertThat(Arrays.equals(body, append.toByteArray())).isTrue();
  }
}
