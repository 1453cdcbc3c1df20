package dev.abreast.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadFactory;

/**
 * Has the threads on which no ordinary push waits give way to the rest. Linux shares a core evenly,
 * so on a one-core node a read, a checkpoint and the collector would leave pushes a quarter of it.
 * Threads are found by name, since the JVM starts some by itself, and Java's own priorities do
 * nothing on Linux.
 */
@SuppressWarnings("restricted")
final class Priorities {
  /** How often {@link #lowerBackground} should be called, to reach threads that have started. */
  static final long SWEEP_MILLIS = 500;

  /** Such a thread gets a tenth of a core that another wants whole. */
  static final int NICE = 10;

  /**
   * An overloaded lone core has several such others, and all its views end up in the background.
   */
  static final int ONE_CORE_NICE = 5;

  /**
   * Linux keeps 15 bytes of a name. A lone core gives its workers only hot commits and costly
   * views. The compiler is not here: warming up would take minutes.
   */
  private static final List<String> BACKGROUND =
      List.of("worker", "background", "replica-check", "graph-memory", "G1 Conc");

  private static final String SLOW_LANE = "slow-lane";

  /**
   * A node's first read loads the code for all reads, which is most of a second's work. At a low
   * priority, other processes could stretch that past a client's patience. So the slow lane gives
   * way only once it has worked for this long.
   */
  static final long FIRST_READS_MILLIS = 2000;

  /** Where a thread's {@code stat} has its time as user and as system, counted after its name. */
  private static final int TIMES_AT = 11;

  private static final int MILLIS_PER_TICK = 10;

  private static final int PRIO_PROCESS = 0;
  private static final MethodHandle SET_PRIORITY =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle GET_PRIORITY =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private Priorities() {}

  /** Makes threads that give way from their start, on any number of cores. */
  static ThreadFactory lowered(ThreadFactory factory) {
    return task ->
        factory.newThread(() -> {
          lowerThisThread();
          task.run();
        });
  }

  private static void lowerThisThread() {
    try {
      lower(Path.of("/proc/thread-self").toRealPath(), NICE);
    } catch (IOException notLinux) {
      // It keeps its priority.
    }
  }

  static void lowerBackground() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isBackground(thread)) {
          lower(thread, ONE_CORE_NICE);
        }
      }
    } catch (IOException noFreeFile) {
      // The next sweep tries again.
    }
  }

  private static boolean isBackground(Path thread) {
    try {
      String name = Files.readString(thread.resolve("comm"));
      return name.startsWith(SLOW_LANE)
          ? workedMillis(thread) >= FIRST_READS_MILLIS
          : BACKGROUND.stream().anyMatch(name::startsWith);
    } catch (IOException ended) {
      return false;
    }
  }

  private static long workedMillis(Path thread) throws IOException {
    String stat = Files.readString(thread.resolve("stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return (Long.parseLong(fields[TIMES_AT]) + Long.parseLong(fields[TIMES_AT + 1]))
        * MILLIS_PER_TICK;
  }

  private static void lower(Path thread, int nice) {
    int id = Integer.parseInt(thread.getFileName().toString());
    try {
      // Root may raise a priority too, as this would in a process that was started with nice.
      if ((int) GET_PRIORITY.invokeExact(PRIO_PROCESS, id) < nice) {
        SET_PRIORITY.invokeExact(PRIO_PROCESS, id, nice);
      }
    } catch (Throwable impossible) {
      throw new AssertionError("setpriority threw", impossible);
    }
  }
}
