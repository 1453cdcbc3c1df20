package dev.abreast.live.read;

import dev.abreast.cypher.ConstraintListing;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Head;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.live.budget.Account;
import dev.abreast.live.budget.RequestMemory;
import dev.abreast.live.budget.Turns;
import dev.abreast.live.budget.WorkMemory;
import dev.abreast.live.context.Context;
import dev.abreast.live.terms.Caller;
import dev.abreast.live.terms.FailedPanels;
import dev.abreast.live.terms.Panel;
import dev.abreast.live.terms.Refusals;
import dev.abreast.live.terms.Roster;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.protocol.JobListing;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.view.Planner;
import dev.abreast.view.Result;
import dev.abreast.view.eval.Sizes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads of a group once, and the steps that a subscription shares with them: checking members, and
 * waiting until the node is fresh enough. Any thread may call it, and callbacks run on any thread.
 */
public final class Reads {
  /** Reads past this many, waiting or running, are refused. */
  private static final int MOST_READS = 20_000;

  /** A client with more than this may not use the last quarter of them. */
  private static final int FEW_READS = 64;

  /** How many reads of one client are evaluated at once. Two connections can use them all. */
  private static final int MOST_RUNNING = 16;

  /** A read that uses the clock is served at a revision no older than this. */
  private static final long CLOCK_SLACK_MILLIS = 1000;

  private final Context context;
  private final Waits waits;
  private final IndexBuilder indexes;
  private final HeldResults held;
  private final Planner pagePlanner;
  private final Turns<Account> turns = new Turns<>(MOST_RUNNING);

  /** For the first slice of parsing and planning, which the slow lane takes for a brief task. */
  private final Turns<Account> firstSlices;

  public Reads(Context context, Waits waits, IndexBuilder indexes) {
    this.context = context;
    this.waits = waits;
    this.indexes = indexes;
    held = new HeldResults(context);
    pagePlanner = context.planner.withRowLimit(Limits.ROWS_IN_PAGES);
    firstSlices = new Turns<>(2 * context.host.slowLaneThreads());
  }

  /**
   * Answers a query.
   *
   * @param caller is asked again when the read runs, which may be long after it came
   * @param gate runs a brief task, which starts the evaluation, when the asker has room for the
   *     answer
   */
  public Call query(
      Request.Query query,
      Supplier<Caller> caller,
      Account client,
      Executor gate,
      Consumer<Response> answer) {
    Turns<Account>.Turn turn = turns.newTurn(client);
    Call call = start(query, query.freshness(), client, turn, answer);
    call.step(() -> refuseIfForbidden(query, caller.get()));
    if (call.hasEnded()) {
      return call;
    }
    HeldResults.Held known = held.find(query, caller.get());
    if (known != null) {
      Runnable serve =
          () -> {
            refuseIfForbidden(query, caller.get());
            answer(call, held.nextPage(query, caller.get(), known), answer);
          };
      call.step(() -> runInTurn(gate, turn, call.later(serve)));
      return call;
    }
    if (query.members().size() == 1
        && query.page() == null
        && !(query.freshness() instanceof Freshness.Exactly)
        && !caller.get().actingAs(query.as()).isConfined()) {
      var only = query.members().entrySet().iterator().next();
      Member listing = JobListing.askedBy(only.getValue());
      if (listing != null) {
        Runnable list =
            () -> call.step(() -> listJobs(query.id(), only.getKey(), listing, call, answer));
        call.step(() ->
            awaitFresh(
                query.freshness(),
                query.waitMillis(),
                new Roster(List.of()),
                call,
                () -> runInTurn(gate, turn, list)));
        return call;
      }
    }
    Consumer<Roster> run =
        roster -> {
          Runnable evaluate =
              call.later(() -> evaluate(query, roster, caller.get(), client, call, answer));
          awaitFresh(
              query.freshness(),
              query.waitMillis(),
              roster,
              call,
              () -> runInTurn(gate, turn, evaluate));
        };
    Consumer<Roster> prepare = roster -> index(roster, false, call, run);
    Caller asker = caller.get().actingAs(query.as());
    if (query.freshness() instanceof Freshness.Exactly(long at)
        && usesDefinitions(query.members())
        && !asker.isConfined()) {
      Runnable resolveThen =
          () -> {
            Definitions then = context.readableGraph().definitionsAt(at);
            resolve(query.members(), asker, then, call, prepare, call::fail);
          };
      waits.until(at, query.waitMillis(), call, () -> onSlowLane(client, call, resolveThen));
    } else {
      onSlowLane(
          client, call, () -> resolveOrCatchUp(query.members(), asker, client, call, prepare));
    }
    return call;
  }

  /** Drops what is held for readers of pages who have gone. */
  public void tick() {
    held.tick();
  }

  private static void answer(Call call, Response response, Consumer<Response> answer) {
    if (call.end()) {
      answer.accept(response);
    }
  }

  private void listJobs(
      long id, String member, Member listing, Call call, Consumer<Response> answer) {
    Graph graph = context.readableGraph();
    Head head = graph.head();
    Map<String, MemberResult> members = Map.of(member, graph.jobs().list(listing));
    if (call.end()) {
      answer.accept(new Response.Result(id, head.revision(), head.timeMillis(), members));
    }
  }

  public Call explain(
      Request.Explain explain,
      Caller caller,
      Account client,
      Executor gate,
      Consumer<Response> answer) {
    Turns<Account>.Turn turn = turns.newTurn(client);
    Call call = start(explain, new Freshness.Latest(), client, turn, answer);
    Consumer<Map<String, @Nullable Object>> send =
        plans -> {
          if (call.end()) {
            answer.accept(new Response.Explained(explain.id(), plans));
          }
        };
    Consumer<Roster> next = roster -> describe(roster, call, send);
    Runnable describe =
        () ->
            resolveOrCatchUp(explain.members(), caller.actingAs(explain.as()), client, call, next);
    call.step(() -> runInTurn(gate, turn, call.later(describe)));
    return call;
  }

  /** A plan shows its parameters, so a short request for named queries can have a vast answer. */
  private void describe(Roster roster, Call call, Consumer<Map<String, @Nullable Object>> next) {
    var plans = new LinkedHashMap<String, @Nullable Object>();
    WorkMemory.Charge charge = context.work.newCharge();
    Predicate<Panel> describeOne =
        panel -> {
          String plan = context.planner.explain(panel.key(), context.readableGraph().pinNewest());
          if (charge.bytes() + Sizes.ofChars(plan) > Limits.PUSH_BYTES) {
            throw new AbreastException(
                ErrorCode.TOO_LARGE,
                "the plans are past %d MiB; explain fewer members at once"
                    .formatted(Limits.PUSH_BYTES >> 20));
          }
          charge.add(Sizes.ofChars(plan));
          plans.put(panel.name(), plan);
          return true;
        };
    new Slices<>(context, call, roster.panels(), describeOne)
        .start(() -> next.accept(plans), charge::release);
  }

  private void runInTurn(Executor gate, Turns<Account>.Turn turn, Runnable work) {
    gate.execute(() -> turn.take(() -> context.slowLane.execute(work)));
  }

  /** Checks members, and builds the indexes that they want, on the slow lane. */
  public void plan(
      Map<String, Member> members,
      Caller caller,
      Account client,
      Call call,
      Consumer<Roster> next) {
    Consumer<Roster> prepare = roster -> index(roster, true, call, next);
    onSlowLane(client, call, () -> resolveOrCatchUp(members, caller, client, call, prepare));
  }

  /**
   * The same, but on this thread if the members are few and small, and need nothing parsed, planned
   * or built. That costs less than waking another. The call first fails for a fault in any of
   * {@code checked}, which never run.
   */
  public void planPromptly(
      Map<String, Member> members,
      List<Member> checked,
      Caller caller,
      Account client,
      Call call,
      Consumer<Roster> next) {
    call.step(() -> {
      Roster ready = checked.isEmpty() ? QuickPlanning.of(context, members, caller) : null;
      if (ready == null) {
        plan(members, checked, caller, client, call, next);
      } else {
        next.accept(ready);
      }
    });
  }

  private void plan(
      Map<String, Member> members,
      List<Member> checked,
      Caller caller,
      Account client,
      Call call,
      Consumer<Roster> next) {
    Runnable plan = () -> plan(members, caller, client, call, next);
    if (checked.isEmpty()) {
      plan.run();
      return;
    }
    Map<String, Member> named = new LinkedHashMap<>();
    checked.forEach(member -> named.put("skipped " + named.size(), member));
    onSlowLane(client, call, () -> resolveOrCatchUp(named, caller, client, call, _ -> plan.run()));
  }

  private void index(Roster roster, boolean isWatched, Call call, Consumer<Roster> next) {
    Set<IndexDefinition> wanted = new LinkedHashSet<>();
    Predicate<Panel> planOne =
        panel -> {
          Snapshot newest = context.readableGraph().pinNewest();
          if (isWatched) {
            wanted.addAll(context.planner.indexesToWatch(panel.key(), newest));
          } else {
            // A range index costs every later write, which one read doesn't repay.
            context.planner.indexes(panel.key(), newest).stream()
                .filter(IndexDefinition::isForLookups)
                .forEach(wanted::add);
          }
          return true;
        };
    new Slices<>(context, call, roster.panels(), planOne)
        .start(() -> indexes.ensure(List.copyOf(wanted), call, () -> next.accept(roster)));
  }

  /** What rests on names or policies is refused only by a node that has seen the latest of them. */
  private void resolveOrCatchUp(
      Map<String, Member> members,
      Caller caller,
      Account client,
      Call call,
      Consumer<Roster> next) {
    Runnable again =
        () ->
            onSlowLane(
                client,
                call,
                () ->
                    resolve(
                        members,
                        caller,
                        context.graph.definitions(),
                        call,
                        next,
                        call::fail,
                        call.takesMemberErrors));
    Consumer<Failure> refuse =
        usesDefinitions(members) || caller.isConsoleWithOwnQueries()
            ? _ -> awaitLatest(Freshness.DEFAULT_WAIT_MILLIS, call, again)
            : call::fail;
    resolve(members, caller, call, next, refuse);
  }

  private static boolean usesDefinitions(Map<String, Member> members) {
    return members.values().stream()
        .anyMatch(member -> member.name() != null || ConstraintListing.isAskedBy(member.query()));
  }

  private void resolve(
      Map<String, Member> members,
      Caller caller,
      Call call,
      Consumer<Roster> next,
      Consumer<Failure> refuse) {
    resolve(members, caller, context.graph.definitions(), call, next, refuse);
  }

  private void resolve(
      Map<String, Member> members,
      Caller caller,
      Definitions definitions,
      Call call,
      Consumer<Roster> next,
      Consumer<Failure> refuse) {
    resolve(members, caller, definitions, call, next, refuse, false);
  }

  private void resolve(
      Map<String, Member> members,
      Caller caller,
      Definitions definitions,
      Call call,
      Consumer<Roster> next,
      Consumer<Failure> refuse,
      boolean takesMemberErrors) {
    if (caller.isConfined() && context.graph.isHalfLoaded()) {
      refuse.accept(HalfLoaded.REFUSAL); // Its names may be yet to come.
      return;
    }
    List<Panel> panels = new ArrayList<>(members.size());
    Predicate<Map.Entry<String, Member>> resolveOne =
        member -> {
          try {
            panels.add(
                context.resolver.resolve(member.getKey(), member.getValue(), caller, definitions));
            return true;
          } catch (AbreastException refused) {
            Panel failed =
                takesMemberErrors
                    ? FailedPanels.unresolved(
                        member.getKey(),
                        member.getValue(),
                        refused.failure(),
                        caller,
                        definitions,
                        context.planner)
                    : null;
            if (failed == null) {
              refuse.accept(refused.failure());
              return false;
            }
            return panels.add(failed);
          }
        };
    new Slices<>(context, call, members.entrySet(), resolveOne)
        .start(() -> next.accept(new Roster(panels)));
  }

  private void onSlowLane(Account client, Call call, Runnable step) {
    Turns<Account>.Turn turn = firstSlices.newTurn(client);
    Runnable later = call.later(step);
    Runnable task =
        () -> {
          try {
            later.run();
          } finally {
            turn.end();
          }
        };
    call.step(() -> turn.take(() -> context.slowLane.execute(task)));
  }

  /** Runs {@code next} once the graph has every commit acknowledged anywhere before this call. */
  public void awaitLatest(long waitMillis, Call call, Runnable next) {
    Runnable later = call.later(next);
    context.cluster.confirm(
        waitMillis, revision -> waits.until(revision, waitMillis, call, later), call::fail);
  }

  /** Runs {@code next} once the graph has a revision that {@code freshness} accepts. */
  public void awaitFresh(
      Freshness freshness, long waitMillis, Roster roster, Call call, Runnable next) {
    switch (freshness) {
      case Freshness.AtLeast(long revision) -> waits.until(revision, waitMillis, call, next);
      case Freshness.Exactly(long revision) -> waits.until(revision, waitMillis, call, next);
      case Freshness.Latest() -> {
        long patience = Math.max(waitMillis, Freshness.DEFAULT_WAIT_MILLIS);
        Runnable then = roster.readsClock() ? () -> awaitClock(patience, call, next) : next;
        awaitLatest(patience, call, then);
      }
    }
  }

  private void awaitClock(long waitMillis, Call call, Runnable next) {
    var head = context.graph.head();
    if (context.clockMillis() - head.timeMillis() > CLOCK_SLACK_MILLIS) {
      context.requestRevision(head.revision() + 1);
      waits.until(head.revision() + 1, waitMillis, call, next);
    } else {
      next.run();
    }
  }

  private Call start(
      Request request,
      Freshness freshness,
      Account client,
      Turns<Account>.Turn turn,
      Consumer<Response> answer) {
    long id = request.id();
    long bytes = RequestMemory.weigh(request);
    boolean fits = context.requests.reserve(bytes, client.readBytes.getAndAdd(bytes));
    var call =
        new Call(
            failure -> answer.accept(context.refusal(id, reword(failure, freshness))),
            () -> {
              context.counters.reads.decrementAndGet();
              context.requests.release(fits ? bytes : 0);
              client.reads.decrementAndGet();
              client.readBytes.addAndGet(-bytes);
              turn.end();
            });
    int most = client.reads.incrementAndGet() > FEW_READS ? MOST_READS / 4 * 3 : MOST_READS;
    if (context.counters.reads.incrementAndGet() > most) {
      call.fail(Refusals.overloaded("this node has too many reads in progress"));
    } else if (!fits) {
      call.fail(Refusals.outOfMemory());
    }
    return call;
  }

  /** Only a read that names its revision can be at fault when that revision leaves history. */
  private static Failure reword(Failure failure, Freshness freshness) {
    return freshness instanceof Freshness.Exactly ? failure : Refusals.unlessCompacted(failure);
  }

  private static boolean namesRevision(Freshness freshness) {
    return switch (freshness) {
      case Freshness.AtLeast(long revision) -> revision > 0;
      case Freshness.Exactly(long revision) -> revision > 0;
      case Freshness.Latest() -> false;
    };
  }

  private static void refuseIfForbidden(Request.Query query, Caller sender) {
    sender.refuseActingAs(query.as());
    if (sender.isConfined() && query.page() != null) {
      throw new AbreastException(ErrorCode.FORBIDDEN, "page: a console cannot read in pages");
    }
    if (sender.isConfined() && query.freshness() instanceof Freshness.Exactly) {
      throw new AbreastException(
          ErrorCode.FORBIDDEN, "at: a console cannot read at a past revision");
    }
  }

  private void evaluate(
      Request.Query query,
      Roster planned,
      Caller sender,
      Account client,
      Call call,
      Consumer<Response> answer) {
    refuseIfForbidden(query, sender);
    Caller caller = sender.actingAs(query.as());
    if (context.isCutOff() && query.cluster() == null && namesRevision(query.freshness())) {
      throw new AbreastException(
          ErrorCode.UNAVAILABLE,
          "this node has lost its leader, so the revision may be that of a restored cluster;"
              + " try another node, or name the \"cluster\"");
    }
    Graph graph = context.readableGraph();
    Snapshot snapshot =
        query.freshness() instanceof Freshness.Exactly(long revision)
            ? graph.pin(revision)
            : graph.pinNewest();
    if (caller.isConfined() && graph.wasHalfLoadedSince(snapshot.revision())) {
      throw new AbreastException(HalfLoaded.REFUSAL);
    }
    Definitions definitions =
        (caller.isConfined() || usesDefinitions(query.members()))
            ? graph.definitionsAt(snapshot.revision())
            : Definitions.NONE;
    Roster roster =
        planned.isCurrent(caller, definitions)
            ? planned
            : context.resolver.resolve(query.members(), caller, definitions);
    if (query.page() != null) {
      held.requireRoom();
      Consumer<@Nullable Result[]> hold =
          results -> {
            Result whole = Objects.requireNonNull(results[0]);
            var fresh =
                new HeldResults.Held(
                    roster, definitions, snapshot.revision(), snapshot.timeMillis(), whole);
            answer(call, held.firstPage(query, caller, fresh), answer);
          };
      new Evaluation(context, client, roster, snapshot, _ -> true, call, hold)
          .by(pagePlanner)
          .start();
      return;
    }
    Consumer<@Nullable Result[]> done =
        results -> {
          var members = new LinkedHashMap<String, MemberResult>();
          for (int slot = 0; slot < results.length; slot++) {
            MemberResult result = Objects.requireNonNull(results[slot]).toMemberResult();
            members.put(
                roster.panel(slot).name(),
                caller.isConfined() ? Caller.withoutCause(result) : result);
          }
          if (call.end()) {
            answer.accept(
                new Response.Result(
                    query.id(), snapshot.revision(), snapshot.timeMillis(), members));
          }
        };
    new Evaluation(context, client, roster, snapshot, _ -> true, call, done).start();
  }
}
