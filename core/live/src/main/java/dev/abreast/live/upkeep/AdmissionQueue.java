package dev.abreast.live.upkeep;

import dev.abreast.live.budget.Account;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The views that wait to be evaluated from nothing. Clients take turns, a group's worth at a time,
 * so one that asks for thousands holds up nobody else. Coordinator only.
 */
final class AdmissionQueue {
  private static final int VIEWS_A_TURN = 16;

  private final SequencedMap<Account, ArrayDeque<SharedView>> byClient = new LinkedHashMap<>();

  /** Parts go first, since views that have had their turn wait for them. */
  private final ArrayDeque<SharedView> parts = new ArrayDeque<>();

  private int takenInTurn;

  boolean isEmpty() {
    return byClient.isEmpty() && parts.isEmpty();
  }

  void add(SharedView view) {
    (view.isPart() ? parts : byClient.computeIfAbsent(view.client, _ -> new ArrayDeque<>()))
        .add(view);
  }

  SharedView remove() {
    if (!parts.isEmpty()) {
      return parts.remove();
    }
    Map.Entry<Account, ArrayDeque<SharedView>> first = byClient.firstEntry();
    SharedView view = first.getValue().remove();
    if (first.getValue().isEmpty()) {
      byClient.remove(first.getKey());
      takenInTurn = 0;
    } else if (++takenInTurn == VIEWS_A_TURN) {
      byClient.putLast(first.getKey(), first.getValue());
      takenInTurn = 0;
    }
    return view;
  }
}
