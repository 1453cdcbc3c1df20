package dev.abreast.bench.consoles;

import dev.abreast.bench.measure.Clock;
import dev.abreast.bench.measure.RemoteClock;
import dev.abreast.bench.measure.Sample;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The coordinator's end of an {@link Uplink}. A host that goes away loses all its consoles. */
final class HostConnection implements AutoCloseable {
  private static final int SILENCE_MILLIS = 30_000;

  private final Socket socket;
  private final DataInputStream in;
  private final Share share;
  private final int consoles;
  private final CountDownLatch ready = new CountDownLatch(1);
  private final CountDownLatch finished = new CountDownLatch(1);

  HostConnection(Socket socket, int consoles) throws IOException {
    this.socket = socket;
    this.consoles = consoles;
    socket.setSoTimeout(SILENCE_MILLIS);
    socket.setTcpNoDelay(true);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
    if (in.readInt() != Uplink.GREETING) {
      throw new IOException(socket.getInetAddress() + " is not a console host of this version");
    }
    share = new Share(in.readInt(), in.readInt());
    int theirs = in.readInt();
    if (theirs != consoles) {
      throw new IOException(
          "the workload of share %s has %d consoles, not %d".formatted(share, theirs, consoles));
    }
  }

  Share share() {
    return share;
  }

  void receive(Consumer<List<Sample>> scorer) {
    Thread.ofPlatform().name("host " + share).daemon().start(() -> receiveAll(scorer));
  }

  void tell(long revision) {
    try {
      socket.getOutputStream().write(ByteBuffer.allocate(Long.BYTES).putLong(revision).array());
    } catch (IOException gone) {
      // The receiving thread meets the same failure, and reports it.
    }
  }

  void awaitReady() throws InterruptedException {
    ready.await();
  }

  void awaitFinished() throws InterruptedException {
    finished.await();
  }

  private void receiveAll(Consumer<List<Sample>> scorer) {
    RemoteClock clock = new RemoteClock();
    try {
      List<Sample> batch;
      do {
        clock.observe(in.readLong(), Clock.nanos());
        batch = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
          batch.add(Sample.read(in, clock.offsetNanos()));
        }
        scorer.accept(batch);
        if (batch.stream().anyMatch(Sample.Ready.class::isInstance)) {
          ready.countDown();
        }
      } while (batch.stream().noneMatch(Sample.Finished.class::isInstance));
    } catch (IOException | RuntimeException e) {
      String reason = "the host of share " + share + " went away (" + e + ")";
      scorer.accept(
          IntStream.range(0, consoles)
              .filter(share::holds)
              .<Sample>mapToObj(console -> new Sample.Lost(console, Clock.nanos(), reason))
              .toList());
    } finally {
      ready.countDown();
      finished.countDown();
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
