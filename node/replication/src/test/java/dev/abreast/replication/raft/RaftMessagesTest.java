package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ZeroByteStringHelper;
import dev.abreast.replication.peer.Address;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RaftMessagesTest {
  private static final List<Address> VOTERS =
      List.of(new Address("a", 7400), new Address("b", 7400));

  @Test
  void aStatusIsReadWithItsAbsenceOrAsAnEarlierReleaseEndsIt() {
    VoterStatus vouching = status(new Absence(VOTERS.getLast(), Absence.Stage.VOUCHING, 7));

    assertThat(decodeWithout(0, vouching)).isEqualTo(vouching);
    assertThat(decodeWithout(1, status(null))).isEqualTo(status(null));
  }

  @Test
  void aDepositIsReadWithItsNonceOrAsAnEarlierReleaseEndsIt() {
    var deposit = new RaftMessages.Deposit(5, VOTERS, 7);

    assertThat(decodeWithout(0, deposit)).isEqualTo(deposit);
    assertThat(decodeWithout(Long.BYTES, deposit))
        .isEqualTo(new RaftMessages.Deposit(5, VOTERS, 0));
  }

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

  private static VoterStatus status(Absence absence) {
    return new VoterStatus(
        1,
        2,
        new LogPosition(2, 9),
        VOTERS,
        "id",
        true,
        false,
        new Capabilities(11, 3, 4),
        2,
        2,
        0,
        List.of(),
        List.of(),
        absence);
  }

  private static Object decodeWithout(int lastBytes, Object message) {
    byte[][] parts = RaftMessages.encode(new RaftMessages.Frame(1, 2, message));
    int kept = parts[1].length - lastBytes;
    ByteBuffer bytes = ByteBuffer.allocate(parts[0].length + kept);
    return RaftMessages.decode(bytes.put(parts[0]).put(parts[1], 0, kept).array()).message();
  }
}
