package dev.abreast.live.budget;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Lets each client run only a few jobs at once, however many connections it has. Its others start
 * in the order in which they came. Any thread may call it.
 */
public final class Turns<C> {
  private final int mostRunning;
  private final Map<C, Jobs> byClient = new HashMap<>();

  private final class Jobs {
    final SequencedMap<Turn, Runnable> waiting = new LinkedHashMap<>();
    int running;
  }

  /** One job's place. */
  public final class Turn {
    private final C client;
    private boolean isAskedFor;
    private boolean hasEnded;

    private Turn(C client) {
      this.client = client;
    }

    /** Call it once. {@code start} runs under a lock, so it must only hand the job to a thread. */
    public void take(Runnable start) {
      synchronized (Turns.this) {
        if (!hasEnded) {
          isAskedFor = true;
          byClient.computeIfAbsent(client, _ -> new Jobs()).waiting.put(this, start);
          startNext();
        }
      }
    }

    /** Gives up the place, whether or not the job has started. */
    public void end() {
      synchronized (Turns.this) {
        Jobs jobs = isAskedFor && !hasEnded ? byClient.get(client) : null;
        hasEnded = true;
        if (jobs != null && jobs.waiting.remove(this) == null) {
          jobs.running--;
          startNext();
        }
      }
    }

    private void startNext() {
      Jobs jobs = byClient.get(client);
      if (jobs != null && jobs.running < mostRunning && !jobs.waiting.isEmpty()) {
        jobs.running++;
        jobs.waiting.pollFirstEntry().getValue().run();
      } else if (jobs != null && jobs.running == 0) {
        byClient.remove(client);
      }
    }
  }

  public Turns(int mostRunning) {
    this.mostRunning = mostRunning;
  }

  public Turn newTurn(C client) {
    return new Turn(client);
  }
}
