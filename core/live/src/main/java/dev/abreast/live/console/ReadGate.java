package dev.abreast.live.console;

import dev.abreast.live.context.Context;
import dev.abreast.live.read.Call;
import dev.abreast.live.terms.Refusals;
import dev.abreast.model.AbreastException;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one console. A few are evaluated at a time, and only while its socket takes the
 * answers, so a console that asks and never reads holds bounded memory. Its lane's thread owns it.
 */
final class ReadGate {
  private static final int MOST_RUNNING = 8;

  /** Reads past this many unanswered ones are refused. */
  private static final int MOST_READS = 4096;

  private static final class Read {
    @Nullable Call call;
    boolean running;
  }

  private record Ready(Read read, Runnable evaluation) {}

  private final Console console;
  private final Lane lane;
  private final Context context;
  private final Set<Read> unanswered = new ObjectLinkedOpenHashSet<>();
  private final ArrayDeque<Ready> ready = new ArrayDeque<>();
  private int running;

  ReadGate(Console console, Lane lane) {
    this.console = console;
    this.lane = lane;
    context = lane.services.context;
  }

  /** Starts a read, which gets a gate for its evaluation and a place for its answer. */
  void start(long id, BiFunction<Executor, Consumer<Response>, Call> starter) {
    if (unanswered.size() == MOST_READS) {
      var failure = Refusals.overloaded("this connection has too many reads in progress");
      console.sendLast(context.refusal(id, failure));
      return;
    }
    var read = new Read();
    unanswered.add(read);
    read.call =
        starter.apply(
            evaluation ->
                lane.execute(() -> {
                  ready.add(new Ready(read, evaluation));
                  admit();
                }),
            response -> {
              Runnable send = sender(response);
              lane.execute(() -> answer(read, send));
            });
  }

  void admit() {
    while (running < MOST_RUNNING && !ready.isEmpty() && console.isWritable()) {
      Ready next = ready.remove();
      if (unanswered.contains(next.read)) {
        next.read.running = true;
        running++;
        next.evaluation.run();
      }
    }
  }

  void cancelAll() {
    for (Read read : List.copyOf(unanswered)) {
      var _ = read.call != null && read.call.end();
    }
    unanswered.clear();
    ready.clear();
  }

  private void answer(Read read, Runnable send) {
    if (unanswered.remove(read)) {
      running -= read.running ? 1 : 0;
      send.run();
      admit();
    }
  }

  /** Encodes a result here, off the lane's thread, and gives what sends it there. */
  private Runnable sender(Response response) {
    if (response instanceof Response.Refused) {
      return () -> console.sendLast(response);
    }
    try {
      byte[] json = context.work.charged(charge -> ResponseJson.encode(response, charge));
      return () -> console.send(json, json.length);
    } catch (AbreastException noRoom) {
      return sender(new Response.Refused(response.id(), noRoom.failure()));
    }
  }
}
