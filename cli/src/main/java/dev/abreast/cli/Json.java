package dev.abreast.cli;

import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/** JSON for what lies outside the protocol: status, and the files of a local cluster. */
final class Json {
  static final JsonMapper MAPPER = JsonMapper.shared();
  static final ObjectWriter PRETTY = MAPPER.writerWithDefaultPrettyPrinter();

  private Json() {}
}
