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
  private static final Pattern PORT = Pattern.compile("(?<=:|--port )(740[036]|8000)\\b");

  /**
   * {@code mark} is what follows the language: {@code file=NAME}, {@code background} or nothing.
   */
  record Example(String language, String mark, String text) {}

  static Document read(String page, int nodePort, int pagePort) throws IOException {
    // In one pass, since a free port may itself be one that the manual names.
    String text =
        PORT.matcher(Files.readString(Shell.ROOT.resolve(page)))
            .replaceAll(found -> {
              int named = Integer.parseInt(found.group());
              return Integer.toString(named == 8000 ? pagePort : nodePort + named - 7400);
            });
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
