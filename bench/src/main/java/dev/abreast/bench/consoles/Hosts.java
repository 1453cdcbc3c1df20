package dev.abreast.bench.consoles;

import dev.abreast.bench.measure.Sample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The coordinator's side of all the console hosts, and the stages that it tells them of. */
public final class Hosts implements AutoCloseable {
  private static final int ARRIVAL_SECONDS = 120;
  private static final int BACKLOG = 4096;

  private final ServerSocket listener = new ServerSocket();
  private final List<HostConnection> hosts = new ArrayList<>();

  public Hosts(InetSocketAddress address) throws IOException {
    listener.setReuseAddress(true);
    listener.bind(address, BACKLOG);
    listener.setSoTimeout(ARRIVAL_SECONDS * 1000);
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  /** Makes {@link #gather} fail now, if it still waits. Any thread may call it. */
  public void onHostEnded() {
    try {
      listener.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits for one host for each share, then stops listening. */
  public void gather(int shares, int consoles, Consumer<List<Sample>> scorer) throws IOException {
    try (listener) {
      while (hosts.size() < shares) {
        HostConnection host = new HostConnection(listener.accept(), consoles);
        boolean taken = hosts.stream().anyMatch(other -> other.share().equals(host.share()));
        hosts.add(host);
        if (taken || host.share().of() != shares) {
          throw new IOException(
              "a console host came with share %s, but each of 1/%d to %d/%d is needed once"
                  .formatted(host.share(), shares, shares, shares));
        }
        host.receive(scorer);
      }
    } catch (SocketTimeoutException | SocketException e) {
      throw new IOException("only %d of %d console hosts came".formatted(hosts.size(), shares), e);
    }
  }

  /** Returns once the consoles have joined. */
  public void onGraphLoaded(long revision) throws InterruptedException {
    hosts.forEach(host -> host.tell(revision));
    for (HostConnection host : hosts) {
      host.awaitReady();
    }
  }

  public void onTrafficBegan(long revision) {
    hosts.forEach(host -> host.tell(revision));
  }

  public void onWarmupEnded(long revision) {
    hosts.forEach(host -> host.tell(revision));
  }

  /** Returns once the consoles have reached the revision, and the last samples are in. */
  public void onTrafficEnded(long revision) throws InterruptedException {
    hosts.forEach(host -> host.tell(revision));
    for (HostConnection host : hosts) {
      host.awaitFinished();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (HostConnection host : hosts) {
      host.close();
    }
  }
}
