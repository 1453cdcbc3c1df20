package dev.abreast.server.page;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The files of pages, which are resources in the jars. */
public final class PageFiles {
  /**
   * Those of the node's page, with the JavaScript client. The demo's page uses some of them too.
   */
  public static final String FOLDER = "/page/";

  private static final Pattern NAME = Pattern.compile("(?:/[\\w-]+){2,3}\\.(html|css|js|svg)");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  /** One file. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record File(String contentType, byte[] bytes) {}

  private PageFiles() {}

  /** The file at a path such as {@code /page/main.js}, if there is one. */
  public static Optional<File> read(String path) {
    Matcher name = NAME.matcher(path);
    try (InputStream in = name.matches() ? PageFiles.class.getResourceAsStream(path) : null) {
      if (in == null) {
        return Optional.empty();
      }
      String type = Objects.requireNonNull(TYPES.get(name.group(1))) + "; charset=utf-8";
      return Optional.of(new File(type, in.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
