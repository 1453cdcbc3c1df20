package dev.abreast.faults.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.kit.history.MemorySample;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Measures what each node's process holds on to: the objects that survive a full collection, its
 * buffers outside the heap, and its graph. Resident memory would hide a leak until the heap was
 * full, because a JVM keeps what it once used.
 */
public final class MemoryGauge implements AutoCloseable {
  static final String JAVA_OPTION = "-XX:NativeMemoryTracking=summary";

  private static final long GAP_MILLIS = 20_000;
  private static final String JCMD =
      Path.of(System.getProperty("java.home"), "bin/jcmd").toString();

  private final Thread thread;

  /** Samples come on a thread of the gauge's own. */
  public MemoryGauge(Cluster cluster, Consumer<MemorySample> onSample) {
    thread = Thread.ofPlatform().name("memory").daemon().start(() -> sample(cluster, onSample));
  }

  private static void sample(Cluster cluster, Consumer<MemorySample> onSample) {
    for (int turn = 0; ; turn++) {
      try {
        Thread.sleep(GAP_MILLIS / cluster.nodes.size());
        TestedNode node = cluster.nodes.get(turn % cluster.nodes.size());
        Process process = node.process();
        // jcmd's signal would end a process that is still starting.
        // A collection waits for a thread that hangs in a mapped file, and so pauses the whole
        // node.
        if (process != null && node.isReady() && !node.volume.isFrozen() && process.isAlive()) {
          long bytes = heldBytes(node, process.pid());
          if (process.isAlive()) {
            onSample.accept(new MemorySample(node + "/" + process.pid(), bytes));
          }
        }
      } catch (IOException struck) {
        // A fault has hit the node meanwhile.
      } catch (InterruptedException over) {
        return;
      }
    }
  }

  private static long heldBytes(TestedNode node, long pid)
      throws IOException, InterruptedException {
    String heap = SystemCommand.run(JCMD, Long.toString(pid), "GC.class_histogram");
    String buffers = SystemCommand.run(JCMD, Long.toString(pid), "VM.native_memory", "scale=b");
    String metrics = new String(node.get("/metrics").orElseThrow(IOException::new), UTF_8);
    // The ring of recent blocks has a fixed size, which a light load takes many minutes to fill.
    return number(heap, "^Total +\\d+ +(\\d+)")
        + number(buffers, "Other \\(reserved=\\d+, committed=(\\d+)")
        + number(metrics, "^abreast_graph_bytes (.+)")
        - number(metrics, "^abreast_feed_ring_bytes (.+)");
  }

  private static long number(String text, String pattern) throws IOException {
    Matcher found = Pattern.compile(pattern, Pattern.MULTILINE).matcher(text);
    if (!found.find()) {
      throw new IOException("nothing matches " + pattern);
    }
    return (long) Double.parseDouble(found.group(1));
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
