package dev.abreast.cli;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/** JSON for what lies outside the protocol: status, and the files of a local cluster. */
final class Json {
  static final JsonMapper MAPPER = JsonMapper.shared();
  static final ObjectWriter PRETTY = MAPPER.writerWithDefaultPrettyPrinter();

  private record Addressed(@Nullable String cluster) {}

  private Json() {}

  /** The {@code cluster} of a request's body. A faulty body is left for its decoder to report. */
  static @Nullable String clusterNamedIn(byte[] body) {
    try {
      Addressed addressed = MAPPER.readValue(body, Addressed.class);
      return addressed == null ? null : addressed.cluster();
    } catch (JacksonException faulty) {
      return null;
    }
  }
}
