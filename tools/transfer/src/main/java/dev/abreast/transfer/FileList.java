package dev.abreast.transfer;

import static java.util.Comparator.comparing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;

/** Names the files of one table, as Neo4j's import does: {@code header.csv,part-.*}. */
public final class FileList {
  private static final Pattern DIGITS = Pattern.compile("\\d{1,19}");

  private FileList() {}

  /** A name that no file has is a regular expression. Its files are in order, 2 before 10. */
  public static List<Path> expand(String names) throws IOException {
    if (Files.exists(Path.of(names))) {
      return List.of(Path.of(names));
    }
    List<Path> files = new ArrayList<>();
    for (String name : names.split(",", -1)) {
      Path path = Path.of(name);
      List<Path> found = Files.exists(path) ? List.of(path) : matching(path);
      if (!found.isEmpty() && !Files.exists(path)) {
        refuseWildcard(path, found);
      }
      if (found.isEmpty()) {
        throw new NoSuchFileException(name);
      }
      found.stream().filter(file -> !files.contains(file)).forEach(files::add);
    }
    return files;
  }

  /** As a regular expression, {@code trucks*.csv} finds trucks.csv, but not trucks2.csv. */
  private static void refuseWildcard(Path pattern, List<Path> found) throws IOException {
    String name = String.valueOf(pattern.getFileName());
    String asShell = Pattern.quote(name).replace("*", "\\E.*\\Q").replace("?", "\\E.\\Q");
    for (Path file : matching(pattern.resolveSibling(asShell))) {
      if (!found.contains(file)) {
        throw new IllegalArgumentException(
            "%s is a regular expression, and so leaves out %s; write .* for any text, or name the files"
                .formatted(pattern, file));
      }
    }
  }

  private static List<Path> matching(Path pattern) throws IOException {
    Predicate<String> matches;
    try {
      matches = Pattern.compile(String.valueOf(pattern.getFileName())).asMatchPredicate();
    } catch (PatternSyntaxException notAPattern) {
      return List.of();
    }
    try (Stream<Path> siblings = Files.list(pattern.resolveSibling(""))) {
      return siblings
          .filter(file -> matches.test(String.valueOf(file.getFileName())))
          .sorted(comparing(FileList::withPaddedNumbers))
          .toList();
    }
  }

  private static String withPaddedNumbers(Path file) {
    return DIGITS
        .matcher(file.toString())
        .replaceAll(number -> "0".repeat(19 - number.group().length()) + number.group());
  }
}
