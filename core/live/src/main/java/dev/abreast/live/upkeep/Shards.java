package dev.abreast.live.upkeep;

import dev.abreast.live.Context;
import dev.abreast.live.ViewCost;
import dev.abreast.live.console.Roster;
import dev.abreast.live.cut.Mailbox;
import dev.abreast.live.read.IndexBuilder;
import dev.abreast.live.read.Waits;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Several coordinators, each with the groups of some lanes, and views and an index of its own. */
public final class Shards {
  private static final int COUNT = Integer.getInteger("abreast.shards", 1);

  private final List<Coordinator> all;

  public Shards(Context context, Waits waits, IndexBuilder indexes) {
    all =
        IntStream.range(0, COUNT).mapToObj(_ -> new Coordinator(context, waits, indexes)).toList();
  }

  public void askForTurn() {
    all.forEach(Coordinator::askForTurn);
  }

  public void tick() {
    all.forEach(Coordinator::tick);
  }

  public long stalledMillis() {
    long most = 0;
    for (Coordinator each : all) {
      most = Math.max(most, each.stalledMillis());
    }
    return most;
  }

  public void open(Roster roster, Mailbox mailbox) {
    of(mailbox).open(roster, mailbox);
  }

  public void close(Mailbox mailbox) {
    of(mailbox).close(mailbox);
  }

  public void want(Mailbox mailbox, long revision) {
    of(mailbox).want(mailbox, revision);
  }

  /** Of the first shard alone. */
  public void mostExpensive(int count, Consumer<ViewCost.Ranking> answer) {
    all.getFirst().mostExpensive(count, answer);
  }

  private Coordinator of(Mailbox mailbox) {
    return all.get(mailbox.lane.number % all.size());
  }
}
