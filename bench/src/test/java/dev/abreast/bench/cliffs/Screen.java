package dev.abreast.bench.cliffs;

import dev.abreast.bench.consoles.GroupState;
import dev.abreast.bench.consoles.HeldMember;
import dev.abreast.live.terms.Caller;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One console. Its messages wait unread, so that reading them is not timed with the engine. */
final class Screen {
  /** What the consoles of one replay have seen between them. */
  static final class Tally {
    final List<Screen> unread = new ArrayList<>();
    final List<String> faults = new ArrayList<>();
    final List<String> refusals = new ArrayList<>();
    long changedGroups;
    long changedResults;
    long compared;

    void readAll() {
      unread.forEach(Screen::read);
      unread.clear();
    }
  }

  private final Map<String, Member> members;
  private final Caller caller;
  private final Tally tally;
  private final GroupState state;
  private final List<byte[]> messages = new ArrayList<>();
  private boolean isRefused;

  Screen(Map<String, Member> members, Caller caller, Tally tally) {
    this.caller = caller;
    this.members = members;
    this.tally = tally;
    state = new GroupState(members.keySet());
  }

  void subscribe(OneThreadNode node) {
    connect(node).accept(new Request.Subscribe(1, members));
  }

  /** Asks for a fresh read, whose answer is compared with what this holds. */
  void check(OneThreadNode node) {
    if (!isRefused && !state.isEmpty()) {
      connect(node)
          .accept(
              new Request.Query(2, members, new Freshness.Latest(), Freshness.DEFAULT_WAIT_MILLIS));
    }
  }

  long rows() {
    return state.copy().values().stream().mapToLong(HeldMember::rowCount).sum();
  }

  private Consumer<Request> connect(OneThreadNode node) {
    return node.connect(
        caller,
        message -> {
          if (messages.isEmpty()) {
            tally.unread.add(this);
          }
          messages.add(message);
        });
  }

  private void read() {
    messages.forEach(json -> take(ResponseJson.decode(json, 0, json.length)));
    messages.clear();
  }

  private void take(Response response) {
    if (response instanceof Response.Push push) {
      int changed =
          push instanceof Response.Delta delta
              ? delta.members().size()
              : state.isEmpty() ? 0 : members.size();
      tally.changedResults += changed;
      tally.changedGroups += changed > 0 ? 1 : 0;
      state.apply(push);
    } else if (response instanceof Response.Result read) {
      state
          .copy()
          .forEach((name, held) -> {
            tally.compared++;
            String difference = held.differenceFrom(read.members().get(name));
            if (difference != null) {
              tally.faults.add(members.get(name) + " " + difference);
            } else if (read.members().get(name) instanceof Failure failure) {
              tally.refusals.add(name + ": " + failure.message());
            }
          });
    } else if (response instanceof Response.Refused refused) {
      isRefused = true;
      tally.refusals.add(refused.failure().message());
    }
  }
}
