package dev.abreast.acceptance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** The fenced examples of a page of the manual, with the ports that it names moved to free ones. */
record Document(List<Example> examples) {
  private static final Pattern FENCED =
      Pattern.compile("^```(\\w+) ?([^\\n]*)\\n(.*?)^```$", Pattern.DOTALL | Pattern.MULTILINE);

  /**
   * {@code mark} is what follows the language: {@code file=NAME}, {@code background} or nothing.
   */
  record Example(String language, String mark, String text) {}

  static Document read(String page, int nodePort, int pagePort) throws IOException {
    String text =
        Files.readString(Shell.ROOT.resolve(page))
            .replace(":7400", ":" + nodePort)
            .replace(":8000", ":" + pagePort);
    return new Document(
        FENCED
            .matcher(text)
            .results()
            .map(m -> new Example(m.group(1), m.group(2), m.group(3)))
            .toList());
  }

  void saveFiles(Path folder) throws IOException {
    for (Example example : examples) {
      if (example.mark().startsWith("file=")) {
        Files.writeString(
            folder.resolve(example.mark().substring("file=".length())), example.text());
      }
    }
  }
}
