package dev.abreast.live.cut;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Tells one lane which of its mailboxes the coordinator has filled, and wakes it once for many. A
 * mailbox is posted again only once it has been emptied, or has failed.
 */
public final class Post<R> {
  /** A long turn of the coordinator hands over this many at a time, so writing starts early. */
  private static final int BUNDLE = 32;

  private final Queue<List<Mailbox<R>>> sent = new ConcurrentLinkedQueue<>();
  private final Runnable wakeLane;
  private List<Mailbox<R>> unsent = new ArrayList<>();

  public Post(Runnable wakeLane) {
    this.wakeLane = wakeLane;
  }

  /** Says whether nothing was waiting for {@link #send}. Only the coordinator may call it. */
  boolean add(Mailbox<R> mailbox) {
    unsent.add(mailbox);
    if (unsent.size() == BUNDLE) {
      send();
    }
    return unsent.size() == 1;
  }

  /** Only the coordinator may call it. */
  public void send() {
    if (!unsent.isEmpty()) {
      sent.add(unsent);
      unsent = new ArrayList<>();
      wakeLane.run();
    }
  }

  /** Only the lane may call it. */
  public void takeAll(Consumer<Mailbox<R>> taker) {
    for (List<Mailbox<R>> bundle; (bundle = sent.poll()) != null; ) {
      bundle.forEach(taker);
    }
  }
}
