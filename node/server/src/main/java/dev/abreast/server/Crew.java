package dev.abreast.server;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The threads of the live engine, of which each does any of its jobs. So the thread that has routed
 * a batch goes on to coordinate it, to advance its views and to cut their groups. Waking a thread
 * is dear, so another joins only when more waits than those that are awake will soon take.
 */
final class Crew {

  /** One task at a time, in order, and before all others. */
  final Line coordinator = new Line(1);

  /** Each task wakes a thread, since whoever gave it is busy. */
  final Line routers;

  final Line workers;

  private final List<Line> byPriority;
  private final int threads;

  /** The last to fall asleep comes first, since its caches are the warmest. */
  private final Deque<Hand> asleep = new ArrayDeque<>();

  private boolean isClosed;

  /** The tasks of one kind. The crew's lock guards it. */
  final class Line implements Executor {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final int mostRunning;
    private int running;

    private Line(int mostRunning) {
      this.mostRunning = mostRunning;
    }

    @Override
    public void execute(Runnable task) {
      wake(add(this, task));
    }

    private boolean hasRoom() {
      return running < mostRunning;
    }
  }

  /** It has one thread more than it has workers, so long advances never hold up the coordinator. */
  Crew(int workerThreads) {
    threads = workerThreads + 1;
    routers = new Line(workerThreads);
    workers = new Line(workerThreads);

    byPriority = List.of(coordinator, routers, workers);
  }

  /** Starts all threads now, since each would inherit the priority of whoever first needed it. */
  Crew start() {
    for (int number = 1; number <= threads; number++) {
      new Hand(number).start();
    }
    return this;
  }

  /** Lets the threads end. Tasks that come later are dropped. */
  synchronized void close() {
    isClosed = true;
    while (!asleep.isEmpty()) {
      wake(asleep.pop());
    }
  }

  /** Returns the thread that must be woken for the task, if any. */
  private synchronized @Nullable Hand add(Line line, Runnable task) {
    if (isClosed) {
      return null;
    }
    line.tasks.add(task);
    boolean comesBackSoon =
        !line.equals(routers) && Thread.currentThread() instanceof Hand hand && hand.isOf(this);
    return line.hasRoom() && (!comesBackSoon || isShortOfHands(0)) ? asleep.poll() : null;
  }

  /** Whether more tasks could start than there are threads awake, besides so many. */
  private boolean isShortOfHands(int besides) {
    int ready = 0;
    for (Line line : byPriority) {
      ready += line.hasRoom() ? line.tasks.size() : 0;
    }
    return ready > threads - asleep.size() - besides;
  }

  private static void wake(@Nullable Hand hand) {
    if (hand != null) {
      hand.isAsleep = false;
      LockSupport.unpark(hand);
    }
  }

  private final class Hand extends Thread {
    private volatile boolean isAsleep;

    /** That of the task which it runs. */
    private @Nullable Line line;

    Hand(int number) {
      super("engine-" + number);
      setDaemon(true);
    }

    boolean isOf(Crew crew) {
      return crew.equals(Crew.this);
    }

    @Override
    public void run() {
      while (runNext()) {
        while (isAsleep) {
          LockSupport.park(Crew.this);
        }
      }
    }

    /** Runs a task or falls asleep, and says whether the thread is to go on. */
    private boolean runNext() {
      Runnable task;
      Hand helper;
      synchronized (Crew.this) {
        task = take();
        if (task == null) {
          isAsleep = !isClosed && asleep.offerFirst(this);
          return isAsleep;
        }
        helper = isShortOfHands(1) ? asleep.poll() : null;
      }
      wake(helper);

      task.run();
      return true;
    }

    private @Nullable Runnable take() {
      if (line != null) {
        line.running--;
        line = null;
      }
      for (Line next : byPriority) {
        if (!next.tasks.isEmpty() && next.hasRoom()) {
          line = next;
          next.running++;
          return next.tasks.remove();
        }
      }
      return null;
    }
  }
}
