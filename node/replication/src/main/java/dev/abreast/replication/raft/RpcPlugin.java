package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import dev.abreast.replication.peer.Address;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Makes JRaft send through {@link Transport}. It is public only for JRaft's service loader. */
@SPI(priority = 1)
public final class RpcPlugin implements RaftRpcFactory {
  /** Where a JRaft node's requests go. The callback may not run inside this call. */
  interface Outbox {
    void send(Address to, Object request, long timeoutMillis, InvokeCallback callback);
  }

  /** JRaft's options are all that it hands to a client, so they carry the node's outbox. */
  static final class Options extends NodeOptions {
    private final Outbox outbox;
    private final ElectionTimeout timeout;
    private final IntSupplier catchUpMargin;

    Options(Outbox outbox, ElectionTimeout timeout, IntSupplier catchUpMargin) {
      this.catchUpMargin = catchUpMargin;
      this.outbox = outbox;
      this.timeout = timeout;
    }

    /** JRaft asks each time that it checks on the leader. */
    @Override
    public int getElectionTimeoutMs() {
      return timeout.electionTimeoutMillis();
    }

    /** JRaft asks each time that it checks on a newcomer. */
    @Override
    public int getCatchupMargin() {
      return catchUpMargin.getAsInt();
    }

    /** JRaft has no setting for more than the election timeout, which only lease reads need. */
    @Override
    public int getLeaderLeaseTimeoutMs() {
      return timeout.quorumTimeoutMillis();
    }
  }

  public RpcPlugin() {}

  @Override
  public void registerProtobufSerializer(String className, Object... args) {}

  @Override
  public RpcClient createRpcClient(@Nullable ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, @Nullable ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("requests reach JRaft through RunningRaft");
  }

  /** Always claims to be connected: JRaft would otherwise dial while it holds the node's lock. */
  private static final class Client implements RpcClient {
    private @Nullable Outbox outbox;

    @Override
    public boolean init(RpcOptions options) {
      outbox = ((Options) options).outbox;
      return true;
    }

    @Override
    public void invokeAsync(
        Endpoint to,
        Object request,
        InvokeContext context,
        InvokeCallback callback,
        long timeoutMillis) {
      Objects.requireNonNull(outbox).send(Peers.address(to), request, timeoutMillis, callback);
    }

    @Override
    public Object invokeSync(
        Endpoint to, Object request, InvokeContext context, long timeoutMillis) {
      throw new UnsupportedOperationException("JRaft waits only for peers that aren't connected");
    }

    @Override
    public boolean checkConnection(Endpoint endpoint) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
      return true;
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicators) {}

    @Override
    public void shutdown() {}
  }
}
