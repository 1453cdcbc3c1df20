package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.ByteString;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.PlayedVotersTestBase.Entry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HeldTokensTest {
  private static final Address OWNER = new Address("owner", 1);
  private static final Address OTHER = new Address("other", 1);
  private static final List<Address> VOTERS = List.of(OWNER, OTHER, new Address("holder", 1));
  private static final Membership MEMBERS = new Membership(VOTERS, List.of());
  private static final RaftMessages.Redeem CLAIM = new RaftMessages.Redeem(7, 1);

  private final HeldTokens tokens = new HeldTokens();

  @BeforeEach
  void deposit() {
    assertThat(tokens.take(OWNER, new RaftMessages.Deposit(7, VOTERS, 1), MEMBERS)).isTrue();
  }

  @Test
  void aTokenIsHonouredForOneProcessHoweverOftenThatAsks() {
    tokens.onRequest(OTHER, RaftMessages.Ask.STATUS);
    tokens.onRequest(OTHER, appendOf(ByteBuffer.wrap(new byte[] {1})));

    assertThat(tokens.redeem(OWNER, CLAIM, MEMBERS)).isTrue();
    tokens.onRequest(OWNER, RaftMessages.Ask.STATUS);
    assertThat(tokens.redeem(OWNER, new RaftMessages.Redeem(7, 2), MEMBERS)).isFalse();
    assertThat(tokens.redeem(OWNER, CLAIM, MEMBERS)).isTrue();
  }

  @ParameterizedTest
  @MethodSource
  void whateverCouldAdmitItsOwnerSpendsIt(Object request) {
    tokens.onRequest(request instanceof RaftMessages.Ask ? OWNER : OTHER, request);

    assertThat(tokens.redeem(OWNER, CLAIM, MEMBERS)).isFalse();
  }

  static Stream<Object> whateverCouldAdmitItsOwnerSpendsIt() {
    return Stream.of(
        RaftMessages.Ask.STATUS,
        RaftMessages.Ask.BARRIER,
        appendOf(ByteBuffer.allocate(1)),
        appendOf(ControlEntry.barrierFor(OWNER)),
        InstallSnapshotRequest.getDefaultInstance());
  }

  @Test
  void anotherVotersBarrierLeavesIt() {
    tokens.onRequest(OTHER, RaftMessages.Ask.BARRIER);
    tokens.onRequest(OTHER, appendOf(ControlEntry.barrierFor(OTHER)));

    assertThat(tokens.redeem(OWNER, CLAIM, MEMBERS)).isTrue();
  }

  @Test
  void aLeadersOwnBarrierLeavesIt() {
    tokens.onRequest(OTHER, appendOf(ControlEntry.barrier()));

    assertThat(tokens.redeem(OWNER, CLAIM, MEMBERS)).isTrue();
  }

  @Test
  void anotherNumberIsNotHonoured() {
    assertThat(tokens.redeem(OWNER, new RaftMessages.Redeem(8, 1), MEMBERS)).isFalse();
  }

  @Test
  void aChangeOfVotersVoidsIt() {
    Membership changing = new Membership(VOTERS, VOTERS.subList(1, 3));

    assertThat(tokens.redeem(OWNER, CLAIM, changing)).isFalse();
    assertThat(tokens.take(OWNER, new RaftMessages.Deposit(9, VOTERS.subList(0, 2), 1), MEMBERS))
        .isFalse();
  }

  /** The entry comes behind a commit. */
  private static AppendEntriesRequest appendOf(ByteBuffer entry) {
    Entry commit = Entry.of(1, 100);
    return AppendEntriesRequest.newBuilder()
        .addEntries(commit.meta())
        .addEntries(Entry.of(1, entry.remaining()).meta())
        .setData(commit.data().concat(ByteString.copyFrom(entry)))
        .buildPartial();
  }
}
