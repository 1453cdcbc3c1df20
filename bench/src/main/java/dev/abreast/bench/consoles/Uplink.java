package dev.abreast.bench.consoles;

import dev.abreast.bench.measure.Clock;
import dev.abreast.bench.measure.Sample;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A host's connection to the coordinator; {@link HostConnection} is the other end.
 *
 * <p>The host sends a greeting and then batches of samples, each headed by the time on its clock.
 * The coordinator sends four revisions and nothing else: when the graph is loaded, when the traffic
 * begins, when the warm-up has ended, and when the traffic has.
 */
final class Uplink implements AutoCloseable {
  /** "ABB", and the version of this exchange. */
  static final int GREETING = 0x41424202;

  private static final Duration BATCH_PERIOD = Duration.ofMillis(20);
  private static final Duration DIAL_PAUSE = Duration.ofMillis(500);
  private static final int DIALS = 240;

  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;
  private final Thread sender;
  private List<Sample> unsent = new ArrayList<>();

  /** Waits up to two minutes for the coordinator to listen. */
  Uplink(InetSocketAddress coordinator, Share share, int consolesInFile)
      throws IOException, InterruptedException {
    socket = dial(coordinator);
    socket.setTcpNoDelay(true);
    in = new DataInputStream(socket.getInputStream());
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
    out.writeInt(GREETING);
    out.writeInt(share.number());
    out.writeInt(share.of());
    out.writeInt(consolesInFile);
    sender = Thread.ofPlatform().name("uplink").daemon().start(this::sendBatches);
  }

  private static Socket dial(InetSocketAddress address) throws IOException, InterruptedException {
    for (int dials = 1; ; dials++) {
      try {
        return new Socket(address.getHostString(), address.getPort());
      } catch (ConnectException e) {
        if (dials == DIALS) {
          throw new IOException("no coordinator listens at " + address, e);
        }
        Thread.sleep(DIAL_PAUSE);
      }
    }
  }

  /** Waits for the run's next stage. */
  long awaitRevision() throws IOException {
    try {
      return in.readLong();
    } catch (EOFException e) {
      throw new IOException("the coordinator ended the run", e);
    }
  }

  /** Any thread may call it. */
  synchronized void send(List<Sample> samples) {
    unsent.addAll(samples);
  }

  /** Sends the last sample, and waits until it has left. */
  void finish(Sample.Finished last) throws InterruptedException {
    send(List.of(last));
    sender.join();
  }

  private synchronized List<Sample> takeUnsent() {
    List<Sample> taken = unsent;
    unsent = new ArrayList<>();
    return taken;
  }

  private void sendBatches() {
    try {
      List<Sample> batch;
      do {
        Thread.sleep(BATCH_PERIOD);
        batch = takeUnsent();
        out.writeLong(Clock.nanos());
        out.flush();
        out.writeInt(batch.size());
        for (Sample sample : batch) {
          sample.write(out);
        }
        out.flush();
      } while (batch.stream().noneMatch(Sample.Finished.class::isInstance));
    } catch (IOException | InterruptedException closed) {
      // The host learns of it when it next waits for a revision.
    }
  }

  @Override
  public void close() throws IOException {
    sender.interrupt();
    socket.close();
  }
}
