package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.replication.peer.Address;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks several voters for their status at once, from a thread that may wait. */
final class RollCall {
  private static final long ANSWER_MILLIS = 2_500;

  private RollCall() {}

  /** The answers that came within a few seconds. */
  static Map<Address, VoterStatus> take(
      Transport transport, Collection<Address> others, RaftMessages.Ask question) {
    Map<Address, VoterStatus> heard = new HashMap<>();
    ask(transport, others, question)
        .forEach((voter, answer) -> {
          if (answer instanceof VoterStatus status) {
            heard.put(voter, status);
          }
        });
    return heard;
  }

  /** Each one's answer to any request, with a refusal for those that gave none. */
  static Map<Address, Object> ask(
      Transport transport, Collection<Address> others, Object question) {
    Map<Address, CompletableFuture<Object>> asked = new HashMap<>();
    for (Address voter : others) {
      CompletableFuture<Object> answer = new CompletableFuture<>();
      transport.call(voter, Transport.Channel.CONTROL, question, ANSWER_MILLIS, answer::complete);
      // A transport that has closed answers nothing.
      asked.put(
          voter,
          answer.completeOnTimeout(RaftMessages.refusal("no answer"), ANSWER_MILLIS, MILLISECONDS));
    }
    Map<Address, Object> answers = new HashMap<>();
    asked.forEach((voter, answer) -> answers.put(voter, answer.join()));
    return answers;
  }
}
