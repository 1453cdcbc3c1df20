package dev.abreast.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.abreast.client.Client;
import dev.abreast.client.Group;
import dev.abreast.client.GroupState;
import dev.abreast.model.Freshness;
import dev.abreast.server.page.Notice;
import java.io.Console;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "watch",
    description = {
      "Shows a group of queries, and shows it again whenever it changes.",
      "With --json, staleness goes to standard error."
    },
    footer = {
      "  abreast watch 'late=MATCH (l:Load) WHERE l.eta > l.due RETURN count(l)' \\",
      "    'idle=MATCH (t:Truck) WHERE NOT (t)<-[:ON]-() RETURN t.id'",
      "  abreast watch --json --file group.json | jq .revision"
    })
final class WatchCommand implements Callable<Integer> {
  private static final String CLEAR_SCREEN = "\033[H\033[2J";
  private static final int NOTICE_SECONDS = 2;

  @Mixin private Members members;

  @Option(
      names = "--count",
      paramLabel = "N",
      description =
          "Stop after showing the group N times, and exit with 1 if a member then has an error.")
  private long count = Long.MAX_VALUE;

  @Mixin private Format format;

  @Mixin private ConnectionOptions connection;

  private final CompletableFuture<Integer> done = new CompletableFuture<>();
  private @Nullable GroupState shown;
  private @Nullable Notices notices;

  @Override
  public Integer call() throws IOException {
    Members.Asked wanted = members.read();
    if (wanted.freshness() instanceof Freshness.Exactly) {
      throw new IllegalArgumentException("a watch has no \"at\"; use 'abreast query'");
    }
    try (Client client = connection.builder(wanted.cluster()).connect();
        Group group = client.watch(wanted.members(), this::show)) {
      Notices latest = new Notices(connection, wanted.members());
      // A group tries for ever, but a wrong address should end the command.
      group.sync(0).join();
      var over = CompletableFuture.anyOf(done, group.ended());
      showNotices(latest);
      // A redrawn screen repeats the notices, so they must go when their names come.
      while (redraws() && !latest.await().isEmpty() && !endsSoon(over)) {
        latest = new Notices(connection, wanted.members());
        showNotices(latest);
      }
      over.join();
      return done.getNow(Exit.OK);
    }
  }

  private static boolean endsSoon(CompletableFuture<?> watch) {
    return watch.thenApply(_ -> true).completeOnTimeout(false, NOTICE_SECONDS, SECONDS).join();
  }

  private boolean redraws() {
    return isTerminal() && !format.isJson();
  }

  private void showNotices(Notices latest) {
    List<Notice> found = latest.await();
    synchronized (this) {
      if (found.equals(notices == null ? List.of() : notices.await())) {
        return;
      }
      notices = latest;
      if (redraws() && shown != null) {
        print(shown, "");
      } else {
        latest.print();
      }
    }
  }

  private void print(GroupState state, String gap) {
    format.print(
        () -> GroupText.json(state),
        () -> (redraws() ? CLEAR_SCREEN : gap) + GroupText.tables(state));
    if (redraws() && notices != null) {
      notices.print();
    }
  }

  private static boolean isTerminal() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }

  private synchronized void show(GroupState state) {
    GroupState before = shown;
    shown = state;
    boolean changed = before == null || !before.members().equals(state.members());
    boolean turned = before != null && before.isLive() != state.isLive();
    if (done.isDone() || !(changed || turned)) {
      return;
    }
    if (changed || !format.isJson()) {
      print(state, before != null ? "\n" : "");
    }
    if (format.isJson() && turned) {
      System.err.println(
          state.isLive() ? "abreast: live again" : "abreast: stale: " + state.staleReason());
    }
    if (System.out.checkError() || (changed && --count <= 0)) {
      done.complete(Exit.codeFor(state));
    }
  }
}
