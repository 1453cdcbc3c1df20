package dev.abreast.bench.consoles;

import dev.abreast.bench.measure.Sample;
import dev.abreast.bench.net.Dialer;
import dev.abreast.bench.net.LinkOwner;
import dev.abreast.bench.workload.Workload.Group;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Some consoles, and the thread that owns them. It polls for what the sockets have read, so a
 * socket thread never pays to wake it. Methods are called from outside, and return once they have
 * run.
 */
final class ConsoleThread {
  private static final long TICK_MILLIS = 2;

  /** A full inbox stops the socket threads, which then shows as latency. */
  private static final int INBOX_MESSAGES = 1 << 18;

  /** A tick that brings this many times the usual number of messages is part of a burst. */
  private static final int BURST_FACTOR = 2;

  private static final int LEAST_BURST = 64;
  private static final int MOST_TICKS_PUT_OFF = 100;

  private static final int CHECKS_FOR_EACH_OF_A_CHANGE = 3;
  private static final int FINAL_AUDITS = 500;
  private static final int FINAL_AUDITS_AT_ONCE = 16;

  private final EventExecutor thread =
      new DefaultEventExecutor(new DefaultThreadFactory("consoles", true));
  private final BlockingQueue<Runnable> inbox = new ArrayBlockingQueue<>(INBOX_MESSAGES);
  private final Queue<Runnable> urgent = new ConcurrentLinkedQueue<>();
  private final List<Runnable> drained = new ArrayList<>();
  private final List<Sample> samples = new ArrayList<>();
  private final Consumer<List<Sample>> sink;
  private final LinkOwner linkOwner;
  private final Auditor auditor;
  private final List<Console> consoles = new ArrayList<>();
  private final List<Console> restless = new ArrayList<>();
  private final Queue<Console> unstarted = new ArrayDeque<>();
  private final Queue<Console> late = new ArrayDeque<>();
  private final List<Console> joining = new ArrayList<>();
  private final Queue<Console> unaudited = new ArrayDeque<>();
  private List<Churn> churns = List.of();
  private int mostJoining;
  private long graphRevision;
  private double checksPerTick;
  private double checksOwed;
  private boolean auditsNextChange;
  private double usualArrivals;
  private int ticksPutOff;

  ConsoleThread(Dialer dialer, int place, Consumer<List<Sample>> sink) {
    this.sink = sink;
    linkOwner = new LinkOwner(dialer, thread, this::post, urgent::add, dialer::nextLoop);
    auditor = new Auditor(linkOwner, place, samples::add);
  }

  /**
   * Call before {@link #connect}.
   *
   * @param place picks the console's first node
   * @param isRestless whether it may change its panels, and be replaced
   */
  void add(
      int number,
      int place,
      Group group,
      Panels panels,
      boolean isLate,
      boolean isTimed,
      boolean isRestless) {
    Console console =
        new Console(number, place, group, panels, linkOwner, auditor, isTimed, samples::add);
    consoles.add(console);
    if (isRestless) {
      restless.add(console);
    }
    (isLate ? late : unstarted).add(console);
  }

  void connect(long revision, int atOnce) {
    run(() -> {
      graphRevision = revision;
      mostJoining = atOnce;
      auditor.link().open();
      var _ = thread.scheduleWithFixedDelay(this::tick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    });
  }

  long notJoined() {
    return call(() -> unstarted.size() + joining.size());
  }

  void giveUpJoining() {
    run(() -> {
      joining.addAll(unstarted);
      unstarted.clear();
      giveUp(joining, Console::isJoining, "it never got a snapshot");
    });
  }

  void startChecks(double perSecond) {
    run(() -> checksPerTick = perSecond * TICK_MILLIS / 1000);
  }

  void startChurn(Habits habits, Choices choices) {
    run(() ->
        churns =
            List.of(
                new Churn(
                    restless, habits.changesPerSecond(), console -> changePanel(console, choices)),
                new Churn(restless, habits.replacementsPerSecond(), Console::replace)));
    if (Double.isFinite(habits.reconnectSecond())) {
      var _ =
          thread.schedule(
              () -> consoles.forEach(Console::reconnect),
              (long) (1000 * habits.reconnectSecond()),
              TimeUnit.MILLISECONDS);
    }
  }

  private boolean changePanel(Console console, Choices choices) {
    boolean asked = console.changePanel(choices, auditsNextChange);
    auditsNextChange &= !asked;
    return asked;
  }

  void startLateConsoles(long millisApart) {
    var _ =
        thread.scheduleAtFixedRate(
            this::startLate, millisApart, millisApart, TimeUnit.MILLISECONDS);
  }

  void finishAt(long revision) {
    run(() -> {
      checksPerTick = 0;
      churns = List.of();
      consoles.forEach(console -> console.finishAt(revision));
    });
  }

  long behind() {
    return call(() -> consoles.stream().filter(Console::isBehind).count());
  }

  /** Gives up on the consoles that are behind, and compares some of the others with reads. */
  void audit() {
    run(() -> {
      giveUp(consoles, Console::isBehind, "it never reached the last revision");
      int step = Math.ceilDiv(consoles.size(), FINAL_AUDITS);
      for (int i = 0; i < consoles.size(); i += step) {
        unaudited.add(consoles.get(i));
      }
    });
  }

  long unaudited() {
    return call(() -> unaudited.size() + auditor.waiting());
  }

  /** Hangs up and passes on the last samples. The thread goes on until {@link #stop}. */
  void hangUp() {
    run(() -> {
      churns = List.of();
      consoles.forEach(Console::close);
      auditor.link().close();
      auditor.onDown(0);
      inbox.drainTo(drained);
      work();
    });
  }

  void stop() {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static void giveUp(List<Console> some, Predicate<Console> failed, String reason) {
    some.stream().filter(failed).forEach(console -> console.giveUp(reason));
  }

  private void startLate() {
    if (!late.isEmpty()) {
      late.remove().start(graphRevision);
    }
  }

  /**
   * Parsing waits for the end of a burst, so that it takes no core from the threads that read. But
   * a console that is connecting has a next step to take.
   */
  private void tick() {
    churns.forEach(Churn::takeDueTurns);
    boolean hurries = !urgent.isEmpty() || !unstarted.isEmpty();
    int arrivals = inbox.drainTo(drained);
    usualArrivals += (arrivals - usualArrivals) / 1000;
    if (!hurries
        && arrivals > Math.max(LEAST_BURST, BURST_FACTOR * usualArrivals)
        && ticksPutOff < MOST_TICKS_PUT_OFF) {
      ticksPutOff++;
    } else {
      ticksPutOff = 0;
      work();
    }
  }

  private void work() {
    runUrgent();
    for (Runnable event : drained) {
      event.run();
      runUrgent();
    }
    drained.clear();
    joining.removeIf(console -> !console.isJoining());
    while (joining.size() < mostJoining && !unstarted.isEmpty()) {
      joining.add(unstarted.remove());
      joining.getLast().start(graphRevision);
    }
    // Drawing consoles, not pushes, keeps a few busy ones from taking all the checks.
    checksOwed = Math.min(checksOwed + checksPerTick, 1 + checksPerTick);
    for (; checksOwed >= 1 && auditor.isRested() && !consoles.isEmpty(); checksOwed--) {
      var random = ThreadLocalRandom.current();
      if (!auditsNextChange && random.nextInt(CHECKS_FOR_EACH_OF_A_CHANGE) == 0) {
        auditsNextChange = true;
      } else {
        consoles.get(random.nextInt(consoles.size())).auditNextPush();
      }
    }
    while (!unaudited.isEmpty()
        && auditor.link().isUp()
        && auditor.waiting() < FINAL_AUDITS_AT_ONCE) {
      unaudited.remove().auditNow();
    }
    sink.accept(samples);
    samples.clear();
  }

  /** A real console does not wait to connect while others parse their rows. */
  private void runUrgent() {
    for (Runnable event; (event = urgent.poll()) != null; ) {
      event.run();
    }
  }

  private void post(Runnable event) {
    try {
      inbox.put(event);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(Runnable task) {
    thread.submit(task).syncUninterruptibly();
  }

  private <T> T call(Callable<T> task) {
    return thread.submit(task).syncUninterruptibly().getNow();
  }
}
