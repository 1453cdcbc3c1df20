package dev.abreast.transfer;

import static java.util.stream.Collectors.joining;

import dev.abreast.client.Client;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a line of JSON from applying twice when an import is run again on input that has changed.
 *
 * <p>CSV rows, and lines that only set, may be repeated, so such an import starts over. Any other
 * goes on from a refused line if all before it is as it was, and else is refused.
 */
final class Reruns {
  /** Where to go on: at a refusal's line, in the import's source with this index. */
  record Start(int source, CommitFile file, LoadRecord refusal) {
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
        return LoadRecord.idOf(
            earlierInput + "\nrefused " + name() + " " + commits.file().fingerprintBefore(line));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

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

  /** Whether starting over does no harm to the lines of JSON before this one. */
  boolean isRepeatableBefore(int source, long line) {
    return parts.stream()
        .filter(part -> part.source() <= source)
        .allMatch(part ->
            part.commits().isRepeatableBefore(part.source() == source ? line : Long.MAX_VALUE));
  }

  /** The record from which a corrected import goes on, unless this is no line of JSON. */
  Optional<LoadRecord> refusalAt(int source, long line) {
    return parts.stream()
        .filter(part -> part.source() == source)
        .findAny()
        .map(part ->
            LoadRecord.of(
                part.idOfRefusalAt(line),
                Map.of(
                    LoadRecord.FILES,
                    List.of(part.name()),
                    LoadRecord.REFUSED_LINE,
                    line,
                    LoadRecord.INPUT,
                    part.name())));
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

  @Nullable Start findStart(List<LoadRecord> existing) {
    for (LoadRecord record : existing) {
      for (Part part : parts) {
        if (record.wasRefused()
            && record.files().contains(part.name())
            && record.id().equals(part.idOfRefusalAt(record.refusedLine()))) {
          return new Start(part.source(), part.commits(), record);
        }
      }
    }
    return null;
  }

  /**
   * Reads the cluster's records. It first waits for running imports that may share lines with this
   * one, since only their end tells them from one that was interrupted.
   *
   * @param canGoOn whether the records hold this import's own, so that it need not wait
   */
  static List<LoadRecord> awaitOthers(
      Client client, LoadRecord own, Predicate<List<LoadRecord>> canGoOn, Consumer<String> report)
      throws InterruptedException {
    UnaryOperator<List<LoadRecord>> rivalsIn =
        all ->
            all.stream().filter(other -> own.mayShareLines(other) && !other.wasRefused()).toList();
    for (int looks = 0; ; looks++) {
      List<LoadRecord> existing = LoadRecord.readAll(client);
      List<LoadRecord> rivals = rivalsIn.apply(existing);
      if (rivals.isEmpty() || canGoOn.test(existing)) {
        return existing;
      }
      if (looks == 1) {
        report.accept("Waiting for another import to finish");
      }
      if (Standstill.of(() -> rivalsIn.apply(LoadRecord.readAll(client)), rivals)) {
        return LoadRecord.readAll(client);
      }
    }
  }

  /**
   * Whether a run of {@code own} makes a record obsolete: one of repeatable input from the same
   * paths, or one that {@link #awaitOthers} has seen stand still with nothing loaded.
   */
  static boolean replaces(LoadRecord own, LoadRecord other) {
    return other.isRepeatable()
        ? other.paths().equals(own.paths())
        : other.isUnused() && own.mayShareLines(other);
  }

  /** Throws if an unfinished import may have applied lines that this one would apply again. */
  void refuseRepeats(LoadRecord own, List<LoadRecord> existing, @Nullable Start start) {
    // An edited copy often has another name, so an import counts whatever its files were called.
    List<LoadRecord> related =
        existing.stream()
            .filter(record ->
                record.wasRefused()
                    ? start == null || record.equals(start.refusal())
                    : own.mayShareLines(record) && !record.isUnused())
            .toList();
    if (own.isRepeatable() || related.size() == (start == null ? 0 : 1)) {
      return;
    }
    boolean isOld = related.stream().anyMatch(LoadRecord::hasOldCount);
    throw new IllegalArgumentException(
        """
        %s, and %s, so lines could apply twice. \
        %s, and first run:
          %s\
        """
            .formatted(
                related.stream().map(Reruns::describe).collect(joining("; ")),
                isOld
                    ? "an earlier release began it, whose count of batches doesn't fit this input"
                    : "this input differs from what that loaded, or an earlier release began it and read it otherwise",
                isOld
                    ? "Take out what is already loaded"
                    : "Run it with the files, names and options that it had. Or take out what is already loaded",
                LoadRecord.commandToAbandon(related)));
  }

  private static String describe(LoadRecord record) {
    String files =
        record.files().stream()
            .map(name -> TextFile.shown(String.valueOf(name)))
            .collect(joining(", "));
    return record.wasRefused()
        ? "an import was refused at line %d of %s".formatted(record.refusedLine(), files)
        : (record.isFinished()
                ? "an import of %s has loaded all, but may not have said so"
                : "an import of %s has not finished")
            .formatted(files);
  }
}
