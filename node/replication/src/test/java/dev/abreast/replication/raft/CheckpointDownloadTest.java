package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An emptied voter fetches a checkpoint of five chunks, which is as far as its floor. */
class CheckpointDownloadTest extends PlayedVotersTestBase {
  private static final int CHUNKS = 5;
  private static final long TERM = 2;

  private Played leader;
  private Played behind;
  private long offers;

  @BeforeEach
  void startBelowTheFloor() throws Exception {
    leader = play(2);
    behind = others.getLast();
    behind.position = new LogPosition(1, 2);
    startAndAwaitAdmission();
  }

  @Test
  void whileItLoadsItBacksNobodyBelowTheCheckpointAndDoesNotStand() throws Exception {
    var _ = holdAtTheLoad();
    await(() -> node.waitingFor() == null);
    TimeoutNowRequest order = new JraftOverrides(self, null).orderToStand(TERM);

    assertThat(leader.send(leader.transport, order).join()).isInstanceOf(ErrorResponse.class);
    assertThat(behind.winsVote(TERM + 1, behind.position)).isFalse();
    assertThat(behind.winsVote(TERM + 1, leader.position)).isTrue();
  }

  @Test
  void anOfferThatIsRepeatedDuringTheLoadIsRefused() throws Exception {
    CompletableFuture<Object> first = holdAtTheLoad();

    assertThat(offer(1).join()).isInstanceOf(ErrorResponse.class);

    machine.mayGoOn.complete(null);
    assertThat(isSuccess(first)).isTrue();
    assertThat(isSuccess(offer(1))).isTrue();
    assertThat(machine.loads).hasValue(1);
  }

  @Test
  void aDownloadThatIsCutOffGoesOnWhereItStopped() throws Exception {
    cutOffAfterThreeChunks();

    CompletableFuture<Object> again = offer(1);
    serve(3, CHUNKS, 10);

    assertThat(isSuccess(again)).isTrue();
    assertThat(machine.loaded).containsExactly(0, 1, 2, 13, 14);
  }

  /** A leader that has restarted may hold other bytes for the same entry. */
  @Test
  void anotherProcessesCheckpointIsFetchedFromItsStart() throws Exception {
    cutOffAfterThreeChunks();

    CompletableFuture<Object> again = offer(2);
    serve(0, CHUNKS, 10);

    assertThat(isSuccess(again)).isTrue();
    assertThat(machine.loaded).containsExactly(10, 11, 12, 13, 14);
  }

  private CompletableFuture<Object> holdAtTheLoad() throws InterruptedException {
    machine.mayGoOn = new CompletableFuture<>();
    CompletableFuture<Object> answer = offer(1);
    serve(0, CHUNKS, 0);
    await(() -> machine.loads.get() == 1);
    return answer;
  }

  private void cutOffAfterThreeChunks() throws InterruptedException {
    CompletableFuture<Object> answer = offer(1);
    serve(0, 3, 0);
    nextChunk().reply().accept(RaftMessages.refusal("the link closed"));
    assertThat(isSuccess(answer)).isFalse();
  }

  private CompletableFuture<Object> offer(long source) {
    SnapshotMeta label =
        SnapshotMeta.newBuilder()
            .setLastIncludedTerm(leader.position.term())
            .setLastIncludedIndex(leader.position.index())
            .addAllPeers(Peers.texts(everyone()))
            .build();
    return leader.send(
        leader.transport,
        InstallSnapshotRequest.newBuilder()
            .setGroupId(Exchange.GROUP)
            .setServerId(leader.address.toString())
            .setPeerId(self.toString())
            .setTerm(TERM)
            .setMeta(label)
            .setUri(
                new CheckpointDownload.Offer(leader.address, ++offers, CHUNKS, "id", label, source)
                    .format())
            .build());
  }

  /** Expects to be asked for just these chunks. Each is one byte: its number, plus a mark. */
  private void serve(int from, int to, int mark) throws InterruptedException {
    for (int chunk = from; chunk < to; chunk++) {
      Asked asked = nextChunk();
      assertThat(((GetFileRequest) asked.request()).getOffset()).isEqualTo(chunk);
      ByteString data = ByteString.copyFrom(new byte[] {(byte) (chunk + mark)});
      asked.reply().accept(GetFileResponse.newBuilder().setEof(false).setData(data).build());
    }
  }

  private Asked nextChunk() throws InterruptedException {
    return leader.await(
        request -> request instanceof GetFileRequest chunk && chunk.getReaderId() == offers);
  }

  private static boolean isSuccess(CompletableFuture<Object> answer) {
    return answer.join() instanceof InstallSnapshotResponse response && response.getSuccess();
  }
}
