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
  private final AtomicLong unpaidBytes = new AtomicLong();

  /**
   * A holder that is charged for each sieve that had no payer when it took it, until it lets go.
   * For one thread at a time.
   */
  public static final class Payer {
    private long bytes;

    public long bytes() {
      return bytes;
    }
  }

  /** As {@link Watches#hold}. */
  public int hold(Sieve sieve) {
    return hold(sieve, null);
  }

  /** The same for a holder that may pay. It must name itself when it releases the sieve. */
  public int hold(Sieve sieve, @Nullable Payer payer) {
    return held.compute(
            sieve,
            (_, known) -> {
              Sieve kept = known != null ? known : numbered(sieve);
              kept.holders++;
              if (payer != null) {
                charge(kept, payer);
              }
              return kept;
            })
        .number;
  }

  private void charge(Sieve sieve, Payer payer) {
    if (sieve.payer == null) {
      sieve.payer = payer;
      transfer(sieve.bytes(), payer);
    }
    if (payer.equals(sieve.payer)) {
      sieve.holdsOfPayer++;
    }
  }

  public void release(int number) {
    release(number, null);
  }

  public void release(int number, @Nullable Payer payer) {
    held.computeIfPresent(
        requireNonNull(get(number)),
        (_, kept) -> {
          if (payer != null && payer.equals(kept.payer) && --kept.holdsOfPayer == 0) {
            kept.payer = null;
            transfer(-kept.bytes(), payer);
          }
          return --kept.holders > 0 ? kept : forget(kept);
        });
  }

  private void transfer(long bytes, Payer payer) {
    payer.bytes += bytes;
    unpaidBytes.addAndGet(-bytes);
  }

  public int size() {
    return held.size();
  }

  long unpaidBytes() {
    return unpaidBytes.get();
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
    unpaidBytes.addAndGet(sieve.bytes());
    return sieve;
  }

  private synchronized @Nullable Sieve forget(Sieve sieve) {
    byNumber[sieve.number] = null;
    free.add(sieve.number);
    unpaidBytes.addAndGet(-sieve.bytes());
    return null;
  }
}
