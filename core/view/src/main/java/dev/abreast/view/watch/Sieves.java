package dev.abreast.view.watch;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Numbers the sieves that are in use, so that equal ones are kept once. Any thread may call it. */
public final class Sieves {
  private final Map<Sieve, Sieve> held = new ConcurrentHashMap<>();
  private final IntArrayList free = new IntArrayList();
  private volatile @Nullable Sieve[] byNumber = new Sieve[64];
  private int limit = Watches.NO_SIEVE + 1;
  private final AtomicLong bytes = new AtomicLong();

  /** As {@link Watches#hold}. */
  public int hold(Sieve sieve) {
    return held.compute(
            sieve,
            (_, known) -> {
              Sieve kept = known != null ? known : numbered(sieve);
              kept.holders++;
              return kept;
            })
        .number;
  }

  public void release(int number) {
    held.computeIfPresent(
        requireNonNull(get(number)), (_, kept) -> --kept.holders > 0 ? kept : forget(kept));
  }

  public int size() {
    return held.size();
  }

  long bytes() {
    return bytes.get();
  }

  /** The sieve, or null if none has this number. */
  public @Nullable Sieve get(int number) {
    return byNumber[number];
  }

  private synchronized Sieve numbered(Sieve sieve) {
    sieve.number = free.isEmpty() ? limit++ : free.popInt();
    @Nullable Sieve[] all = limit > byNumber.length ? Arrays.copyOf(byNumber, 2 * limit) : byNumber;
    all[sieve.number] = sieve;
    byNumber = all;
    bytes.addAndGet(sieve.bytes());
    return sieve;
  }

  private synchronized @Nullable Sieve forget(Sieve sieve) {
    byNumber[sieve.number] = null;
    free.add(sieve.number);
    bytes.addAndGet(-sieve.bytes());
    return null;
  }
}
