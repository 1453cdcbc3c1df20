package dev.abreast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The option that chooses between text for people and JSON for scripts. */
final class Format {
  @Option(names = "--json", description = "Print JSON, one object on a line.")
  private boolean json;

  boolean isJson() {
    return json;
  }

  /** Prints one or the other. The text ends its own lines. */
  void print(Supplier<byte[]> asJson, Supplier<String> asText) {
    System.out.print(json ? new String(asJson.get(), UTF_8) + "\n" : asText.get());
  }
}
