package dev.abreast.transfer;

import static java.util.stream.Collectors.joining;

import dev.abreast.model.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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
    return Stream.of(new Bookmark(last.idOfRefusalAt(line), 0, List.of(last.name()), line).put(0));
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

  /** Throws if an unfinished import may have applied lines that this one would apply again. */
  void refuseRepeats(List<Bookmark> existing, @Nullable Start start) {
    List<String> files = unrepeatableFiles();
    // A corrected copy often has another name, so a refusal counts whatever its file was called.
    List<Bookmark> related =
        existing.stream()
            .filter(bookmark ->
                bookmark.wasRefused()
                    ? start == null || bookmark.equals(start.refusal())
                    : !Collections.disjoint(bookmark.files(), files))
            .toList();
    if (files.isEmpty() || related.size() == (start == null ? 0 : 1)) {
      return;
    }
    throw new IllegalArgumentException(
        """
        %s, and this input differs from what that loaded, so lines could apply twice. \
        Run it with the files, names and options that it had. Or take out what is already loaded, and first run:
          abreast commit '{"do":[%s]}'\
        """
            .formatted(
                related.stream().map(Reruns::describe).collect(joining("; ")),
                related.stream().map(Bookmark::deleteAsJson).collect(joining(","))));
  }

  private static String describe(Bookmark bookmark) {
    String files =
        bookmark.files().stream()
            .map(name -> TextFile.shown(String.valueOf(name)))
            .collect(joining(", "));
    return bookmark.wasRefused()
        ? "an import was refused at line %d of %s".formatted(bookmark.refusedLine(), files)
        : "an import of %s has not finished".formatted(files);
  }
}
