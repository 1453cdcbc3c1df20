package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import com.google.protobuf.ZeroByteStringHelper;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.OutdatedPeer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The messages between voters: JRaft's, as protobuf, and a few of our own. Each travels as its kind
 * (1 byte), a call number (8), the sender's clock (8) and its fields.
 */
final class RaftMessages {
  /** A request that voters refuse at once, which shows that the link works. */
  static final Object KEEP_ALIVE = LogPosition.NONE;

  private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

  /** A kind is a place in this list, so add only at its end. */
  private static final List<Form<?>> FORMS =
      List.of(
          protobuf(AppendEntriesRequest.getDefaultInstance()),
          protobuf(AppendEntriesResponse.getDefaultInstance()),
          protobuf(RequestVoteRequest.getDefaultInstance()),
          protobuf(RequestVoteResponse.getDefaultInstance()),
          protobuf(TimeoutNowRequest.getDefaultInstance()),
          protobuf(TimeoutNowResponse.getDefaultInstance()),
          protobuf(InstallSnapshotRequest.getDefaultInstance()),
          protobuf(InstallSnapshotResponse.getDefaultInstance()),
          protobuf(GetFileRequest.getDefaultInstance()),
          protobuf(GetFileResponse.getDefaultInstance()),
          protobuf(ErrorResponse.getDefaultInstance()),
          own(
              Hello.class,
              RaftMessages::writeHello,
              in -> new Hello(readAddress(in), readAddress(in))),
          own(Ask.class, (ask, out) -> out.writeUTF(ask.onWire), Ask::read),
          own(LogPosition.class, RaftMessages::writePosition, RaftMessages::readPosition),
          own(VoterStatus.class, RaftMessages::writeStatus, RaftMessages::readStatus),
          own(
              LeaderLost.class,
              RaftMessages::writeLoss,
              in -> new LeaderLost(in.readLong(), readPosition(in))),
          own(Done.class, (_, _) -> {}, _ -> Done.DONE),
          own(Deposit.class, RaftMessages::writeDeposit, RaftMessages::readDeposit),
          own(
              Redeem.class,
              RaftMessages::writeClaim,
              in -> new Redeem(in.readLong(), in.readLong())),
          own(
              Probe.class,
              (probe, out) -> out.writeLong(probe.bytes()),
              in -> new Probe(in.readLong())),
          own(
              Probed.class,
              (probed, out) -> out.writeLong(probed.nanos()),
              in -> new Probed(in.readLong())),
          own(
              Padding.class,
              (padding, out) -> out.write(new byte[padding.bytes()]),
              in -> new Padding(in.available())),
          own(
              SettingAside.class,
              (setting, out) -> out.writeLong(setting.index()),
              in -> new SettingAside(in.readLong())),
          own(
              Welcome.class,
              RaftMessages::writeWelcome,
              in -> new Welcome(in.readUTF(), in.readLong())),
          own(
              SilenceCheck.class,
              (check, out) -> out.writeUTF(Peers.list(check.voters())),
              in -> new SilenceCheck(Peers.parseList(in.readUTF()))),
          own(WriteOff.class, RaftMessages::writeWriteOff, RaftMessages::readWriteOff),
          own(
              Volunteer.class,
              RaftMessages::writeVolunteer,
              in -> new Volunteer(in.readLong(), readCapabilities(in))),
          own(
              Promotion.class,
              (promotion, out) -> out.writeUTF(Peers.list(promotion.voters())),
              in -> new Promotion(Peers.parseList(in.readUTF()))),
          own(
              Declined.class,
              (declined, out) -> out.writeUTF(declined.reason()),
              in -> new Declined(in.readUTF())));

  private RaftMessages() {}

  /** The first message on a link: who dialled, and whom it meant to reach. */
  record Hello(Address from, Address to) {}

  /** What a voter asks of another. A barrier is answered with a {@link LogPosition}. */
  enum Ask {
    STATUS("STANDING"),
    BARRIER("BARRIER"),

    /** A status that admits nobody, and so spends no stop token. */
    GLANCE("GLANCE"),

    /** That the sender, which has just handed over, lose its vote. */
    REMOVAL("REMOVAL");

    private final String onWire;

    Ask(String onWire) {
      this.onWire = onWire;
    }

    static Ask read(DataInputStream in) throws IOException {
      String word = in.readUTF();
      return Stream.of(values()).filter(ask -> ask.onWire.equals(word)).findAny().orElseThrow();
    }
  }

  /** The leader of this term has closed its link to the sender, whose log ends here. */
  record LeaderLost(long term, LogPosition position) {}

  /** The answer to a request that has no other. */
  enum Done {
    DONE
  }

  /** A stopping voter leaves its {@link StopToken}. Releases before 0.11.0 give no nonce. */
  record Deposit(long token, List<Address> voters, long nonce) {}

  /** The process with this nonce asks whether its token is still unspent, and spends it. */
  record Redeem(long token, long nonce) {}

  /** A leader with this much on its way asks how a follower's link would do with it. */
  record Probe(long bytes) {}

  record Probed(long nanos) {}

  /** Bytes that are sent only to time a link. */
  record Padding(int bytes) {}

  /** The entry that the sender's {@link SetAsideMark} names, or 0. It is answered in kind. */
  record SettingAside(long index) {}

  /** What a newcomer must have stored before the leader adds it. */
  record Welcome(String clusterId, long epoch) {}

  /** Is refused if one of these voters has just answered. */
  record SilenceCheck(List<Address> voters) {}

  /** A {@link Standby} offers to replace a voter that has been silent for so long. */
  record Volunteer(long afterMillis, Capabilities capabilities) {}

  /** The leader takes that offer, and will add the standby to these voters. */
  record Promotion(List<Address> voters) {}

  /** The leader needs a standby, and can't take this one. */
  record Declined(String reason) {}

  /**
   * A message as it arrived.
   *
   * @param call pairs an answer with its request; 0 where no answer is wanted
   */
  record Frame(long call, long clockMillis, Object message) {}

  private interface Encoder<T> {
    byte[] encode(T message) throws IOException;
  }

  private interface Decoder {
    Object decode(byte[] bytes, int offset, int length) throws IOException;
  }

  private interface Writer<T> {
    void write(T message, DataOutputStream out) throws IOException;
  }

  private interface Reader {
    Object read(DataInputStream in) throws IOException;
  }

  private record Form<T>(Class<? extends T> type, Encoder<T> encoder, Decoder decoder) {
    byte[] encode(Object message) {
      try {
        return encoder.encode(type.cast(message));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** The answer to a request that could not be sent or served. */
  static ErrorResponse refusal(String reason) {
    return ErrorResponse.newBuilder()
        .setErrorCode(RaftError.EAGAIN.getNumber())
        .setErrorMsg(reason)
        .build();
  }

  static String reasonOf(Object answer) {
    return answer instanceof ErrorResponse refusal ? refusal.getErrorMsg() : answer.toString();
  }

  /** Returns the parts that make up the message when they are joined. */
  static byte[][] encode(Frame frame) {
    for (int kind = 0; kind < FORMS.size(); kind++) {
      if (FORMS.get(kind).type().isInstance(frame.message())) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        header.put((byte) kind).putLong(frame.call()).putLong(frame.clockMillis());
        return frame.message() instanceof AppendEntriesRequest append
                && LongEntries.isLong(append.getData().size())
            ? new byte[][] {
              header.array(), upToData(append), ZeroByteStringHelper.getByteArray(append.getData())
            }
            : new byte[][] {header.array(), FORMS.get(kind).encode(frame.message())};
      }
    }
    throw new IllegalArgumentException("voters don't exchange a " + frame.message().getClass());
  }

  static Frame decode(byte[] bytes) {
    ByteBuffer header = ByteBuffer.wrap(bytes);
    Decoder decoder = FORMS.get(header.get()).decoder();
    try {
      return new Frame(
          header.getLong(),
          header.getLong(),
          decoder.decode(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An append's encoding without the bytes of its entries, which are its last field. */
  private static byte[] upToData(AppendEntriesRequest append) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      append.toBuilder().clearData().build().writeTo(out);
      out.writeTag(AppendEntriesRequest.DATA_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      out.writeUInt32NoTag(append.getData().size());
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static Form<Message> protobuf(Message prototype) {
    return new Form<>(
        prototype.getClass(), Message::toByteArray, prototype.getParserForType()::parseFrom);
  }

  private static <T> Form<T> own(Class<T> type, Writer<T> writer, Reader reader) {
    return new Form<>(
        type,
        message -> {
          ByteArrayOutputStream bytes = new ByteArrayOutputStream();
          writer.write(message, new DataOutputStream(bytes));
          return bytes.toByteArray();
        },
        (bytes, offset, length) ->
            reader.read(new DataInputStream(new ByteArrayInputStream(bytes, offset, length))));
  }

  private static void writeHello(Hello hello, DataOutputStream out) throws IOException {
    out.writeUTF(hello.from().toString());
    out.writeUTF(hello.to().toString());
  }

  private static Address readAddress(DataInputStream in) throws IOException {
    return Address.parse(in.readUTF());
  }

  private static void writePosition(LogPosition position, DataOutputStream out) throws IOException {
    out.writeLong(position.term());
    out.writeLong(position.index());
  }

  private static LogPosition readPosition(DataInputStream in) throws IOException {
    return new LogPosition(in.readLong(), in.readLong());
  }

  private static void writeLoss(LeaderLost loss, DataOutputStream out) throws IOException {
    out.writeLong(loss.term());
    writePosition(loss.position(), out);
  }

  private static void writeDeposit(Deposit deposit, DataOutputStream out) throws IOException {
    out.writeLong(deposit.token());
    out.writeUTF(Peers.list(deposit.voters()));
    out.writeLong(deposit.nonce());
  }

  private static Deposit readDeposit(DataInputStream in) throws IOException {
    return new Deposit(
        in.readLong(), Peers.parseList(in.readUTF()), in.available() == 0 ? 0 : in.readLong());
  }

  private static void writeWriteOff(WriteOff writeOff, DataOutputStream out) throws IOException {
    out.writeUTF(Peers.list(writeOff.gone()));
    for (Map.Entry<Address, Long> voter : writeOff.nonces().entrySet()) {
      out.writeUTF(voter.getKey().toString());
      out.writeLong(voter.getValue());
    }
  }

  private static WriteOff readWriteOff(DataInputStream in) throws IOException {
    List<Address> gone = Peers.parseList(in.readUTF());
    Map<Address, Long> nonces = new HashMap<>();
    while (in.available() > 0) {
      nonces.put(readAddress(in), in.readLong());
    }
    return new WriteOff(gone, nonces);
  }

  private static void writeVolunteer(Volunteer offer, DataOutputStream out) throws IOException {
    out.writeLong(offer.afterMillis());
    writeCapabilities(offer.capabilities(), out);
  }

  private static void writeCapabilities(Capabilities able, DataOutputStream out)
      throws IOException {
    out.writeInt(able.level());
    out.writeLong(able.capacityBytes());
    out.writeLong(able.heapBytes());
  }

  private static Capabilities readCapabilities(DataInputStream in) throws IOException {
    return new Capabilities(in.readInt(), in.readLong(), in.readLong());
  }

  /** It ends a status, where releases before 0.11.0 pass over it. */
  private static @Nullable Absence readAbsence(DataInputStream in) throws IOException {
    return in.available() == 0 || !in.readBoolean()
        ? null
        : new Absence(readAddress(in), Absence.Stage.valueOf(in.readUTF()), in.readLong());
  }

  private static void writeClaim(Redeem claim, DataOutputStream out) throws IOException {
    out.writeLong(claim.token());
    out.writeLong(claim.nonce());
  }

  private static void writeWelcome(Welcome welcome, DataOutputStream out) throws IOException {
    out.writeUTF(welcome.clusterId());
    out.writeLong(welcome.epoch());
  }

  private static void writeStatus(VoterStatus status, DataOutputStream out) throws IOException {
    out.writeLong(status.nonce());
    out.writeLong(status.term());
    writePosition(status.position(), out);
    out.writeUTF(Peers.list(status.voters()));
    out.writeUTF(status.clusterId());
    out.writeBoolean(status.whole());
    out.writeBoolean(status.leads());
    writeCapabilities(status.capabilities(), out);
    out.writeInt(status.quorum());
    out.writeLong(status.epoch());
    out.writeLong(status.agreedMillis());
    out.writeUTF(Peers.list(status.leaving()));
    out.writeUTF(Peers.list(status.joining()));
    Absence absence = status.absence();
    out.writeBoolean(absence != null);
    if (absence != null) {
      out.writeUTF(absence.voter().toString());
      out.writeUTF(absence.stage().name());
      out.writeLong(absence.partnerNonce());
    }
  }

  /**
   * A status is the only message that shows a voter's release, and every way of admitting or adding
   * a voter needs one. So that of an {@link OutdatedPeer}, which may end early, reads as a refusal.
   */
  private static Object readStatus(DataInputStream in) throws IOException {
    try {
      VoterStatus status =
          new VoterStatus(
              in.readLong(),
              in.readLong(),
              readPosition(in),
              Peers.parseList(in.readUTF()),
              in.readUTF(),
              in.readBoolean(),
              in.readBoolean(),
              readCapabilities(in),
              in.readInt(),
              in.readLong(),
              in.readLong(),
              Peers.parseList(in.readUTF()),
              Peers.parseList(in.readUTF()),
              readAbsence(in));
      return OutdatedPeer.isAt(status.capabilities().level())
          ? refusal(OutdatedPeer.REASON)
          : status;
    } catch (EOFException _) {
      return refusal(OutdatedPeer.REASON);
    }
  }
}
