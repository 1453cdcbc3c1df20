package dev.abreast.transfer;

import static java.util.stream.Collectors.joining;

import dev.abreast.client.Client;
import dev.abreast.model.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a line of JSON from applying twice when an import is run again on input that has changed.
 *
 * <p>CSV rows, and lines that only set, may be repeated, so such an import starts over. Any other
 * goes on from a refused line if all before it is as it was, and else is refused.
 */
final class Reruns {
  /** Where to go on: at a refusal's line, in the import's source with this index. */
  record Start(int source, CommitFile file, Bookmark refusal) {
    @Override
    public String toString() {
      return file.file().at(refusal.refusedLine());
    }
  }

  /**
   * @param earlierInput stands for the options, and for the sources before this one
   */
  private record Part(int source, String earlierInput, CommitFile commits) {
    String name() {
      return commits.file().name();
    }

    String idOfRefusalAt(long line) {
      try {
        return Bookmark.idOf(
            earlierInput + "\nrefused " + name() + " " + commits.file().fingerprintBefore(line));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** An import whose bookmark stands still for this long is taken to have stopped. */
  private static final Duration STANDSTILL = Duration.ofSeconds(5);

  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private static final Pattern PREFIX = Pattern.compile("(\\d{1,18}) (.+)");

  private final List<Part> parts = new ArrayList<>();

  void add(int source, String earlierInput, CommitFile commits) {
    parts.add(new Part(source, earlierInput, commits));
  }

  List<String> unrepeatableFiles() {
    return parts.stream()
        .filter(part -> !part.commits().isRepeatableBefore(Long.MAX_VALUE))
        .map(Part::name)
        .toList();
  }

  /** The bookmark to leave when this line is refused, unless starting over does no harm. */
  Stream<Change> markRefusal(int source, long line) {
    List<Part> begun = parts.stream().filter(part -> part.source() <= source).toList();
    if (begun.stream()
        .allMatch(part ->
            part.commits().isRepeatableBefore(part.source() == source ? line : Long.MAX_VALUE))) {
      return Stream.empty();
    }
    Part last = begun.getLast();
    return Stream.of(new Bookmark(last.idOfRefusalAt(line), List.of(last.name()), line).put());
  }

  /** Stands for the input before a line of JSON, or is null if no such line comes before it. */
  @Nullable String prefixBefore(int source, long line) {
    List<Part> begun = parts.stream().filter(part -> part.source() <= source).toList();
    return begun.isEmpty() || (begun.size() == 1 && line <= begun.getFirst().commits().firstLine())
        ? null
        : line + " " + begun.getLast().idOfRefusalAt(line);
  }

  /** Whether a text is a {@link #prefixBefore} of this input. */
  boolean beginsWith(String prefix) {
    Matcher fields = PREFIX.matcher(prefix);
    return fields.matches()
        && parts.stream()
            .anyMatch(part ->
                part.idOfRefusalAt(Long.parseLong(fields.group(1))).equals(fields.group(2)));
  }

  @Nullable Start findStart(List<Bookmark> existing) {
    for (Bookmark bookmark : existing) {
      for (Part part : parts) {
        if (bookmark.wasRefused()
            && bookmark.files().contains(part.name())
            && bookmark.id().equals(part.idOfRefusalAt(bookmark.refusedLine()))) {
          return new Start(part.source(), part.commits(), bookmark);
        }
      }
    }
    return null;
  }

  /**
   * Reads the graph's bookmarks. It first waits for running imports that may share lines with this
   * one, since only their end tells them from one that was interrupted.
   *
   * @param canGoOn whether the bookmarks hold this import's own, so that it need not wait
   */
  static List<Bookmark> awaitOthers(
      Client client, Bookmark own, Predicate<List<Bookmark>> canGoOn, Consumer<String> report)
      throws InterruptedException {
    List<Bookmark> before = List.of();
    boolean isReported = false;
    for (long movedNanos = System.nanoTime(); ; Thread.sleep(LOOK_EVERY)) {
      List<Bookmark> existing = Bookmark.readAll(client);
      List<Bookmark> unfinished =
          existing.stream()
              .filter(other -> own.mayShareLines(other) && !other.wasRefused())
              .toList();
      if (unfinished.isEmpty() || canGoOn.test(existing)) {
        return existing;
      }
      if (!unfinished.equals(before)) {
        if (!before.isEmpty() && !isReported) {
          report.accept("Waiting for another import to finish");
          isReported = true;
        }
        before = unfinished;
        movedNanos = System.nanoTime();
      } else if (System.nanoTime() - movedNanos >= STANDSTILL.toNanos()) {
        return existing;
      }
    }
  }

  /** Waits until it shows whether the loads with these {@link Closure#id}s have all stopped. */
  static boolean allStandStill(Client client, Set<String> loads) throws InterruptedException {
    // One that goes on from a refused line has another id, and is never safe to repeat.
    Supplier<List<Bookmark>> look =
        () ->
            Bookmark.readAll(client).stream()
                .filter(each -> loads.contains(each.id()) || !each.isRepeatable())
                .toList();
    List<Bookmark> before = look.get();
    long startNanos = System.nanoTime();
    while (!before.isEmpty() && System.nanoTime() - startNanos < STANDSTILL.toNanos()) {
      Thread.sleep(LOOK_EVERY);
      if (!look.get().equals(before)) {
        return false;
      }
    }
    return true;
  }

  /**
   * The bookmarks that a run of {@code own} makes obsolete: those of repeatable input from the same
   * paths, and those which {@link #awaitOthers} has seen stand still with nothing loaded.
   */
  static List<Bookmark> replacedBy(Bookmark own, List<Bookmark> existing) {
    return existing.stream()
        .filter(other -> !other.id().equals(own.id()))
        .filter(other ->
            other.isRepeatable()
                ? other.paths().equals(own.paths())
                : other.isUnused() && own.mayShareLines(other))
        .toList();
  }

  /** Throws if an unfinished import may have applied lines that this one would apply again. */
  void refuseRepeats(Bookmark own, List<Bookmark> existing, @Nullable Start start) {
    // An edited copy often has another name, so an import counts whatever its files were called.
    List<Bookmark> related =
        existing.stream()
            .filter(bookmark ->
                bookmark.wasRefused()
                    ? start == null || bookmark.equals(start.refusal())
                    : own.mayShareLines(bookmark) && !bookmark.isUnused())
            .toList();
    if (unrepeatableFiles().isEmpty() || related.size() == (start == null ? 0 : 1)) {
      return;
    }
    boolean isOld = related.stream().anyMatch(Bookmark::hasOldCount);
    throw new IllegalArgumentException(
        """
        %s, and %s, so lines could apply twice. \
        Run it%s with the files, names and options that it had. Or take out what is already loaded, and first run:
          %s\
        """
            .formatted(
                related.stream().map(Reruns::describe).collect(joining("; ")),
                isOld
                    ? "an earlier release began it, whose count of batches doesn't fit this input"
                    : "this input differs from what that loaded, or another release began it and read it otherwise",
                isOld
                    ? " to its end with that release's abreast command,"
                    : " with the release that began it, and",
                Bookmark.commandToDelete(related.stream().map(Bookmark::id))));
  }

  /**
   * Throws if an import has ended just after a line that deleted its bookmark. The line's receipt
   * doesn't say what came before it, so only an import that begins with that line can go on.
   */
  void refuseAfter(List<String> orphans) throws IOException {
    if (orphans.isEmpty()) {
      return;
    }
    String where = "a line of other input";
    for (Part part : parts) {
      OptionalLong line = part.commits().lineWith(orphans);
      if (line.isPresent()) {
        if (part.source() == 0 && line.getAsLong() == part.commits().firstLine()) {
          return;
        }
        where = part.commits().file().at(line.getAsLong());
        break;
      }
    }
    throw new IllegalArgumentException(
        """
        an import was interrupted just after %s, and the _Import vertex that kept its place is gone, so lines could apply twice. \
        Take out that line and all input before it, and first run:
          %s\
        """
            .formatted(where, Bookmark.commandToDelete(orphans.stream())));
  }

  private static String describe(Bookmark bookmark) {
    String files =
        bookmark.files().stream()
            .map(name -> TextFile.shown(String.valueOf(name)))
            .collect(joining(", "));
    return bookmark.wasRefused()
        ? "an import was refused at line %d of %s".formatted(bookmark.refusedLine(), files)
        : (bookmark.isFinished()
                ? "an import of %s has loaded all, but may not have said so"
                : "an import of %s has not finished")
            .formatted(files);
  }
}
