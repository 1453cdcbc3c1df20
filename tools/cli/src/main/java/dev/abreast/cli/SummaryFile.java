package dev.abreast.cli;

import static tools.jackson.databind.DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES;
import static tools.jackson.databind.DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES;

import dev.abreast.replication.voter.Survey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;

/** What {@code abreast recover --summary} prints. It has revisions and digests, and no data. */
record SummaryFile(int version, Survey survey) {
  private static final int VERSION = 2;

  static String format(Survey survey) {
    return Json.MAPPER.writeValueAsString(new SummaryFile(VERSION, survey));
  }

  static Survey read(Path file) throws IOException {
    String problem =
        file + " is not a whole summary from 'abreast recover --summary' of this release";
    try {
      SummaryFile summary =
          Json.MAPPER
              .readerFor(SummaryFile.class)
              .with(FAIL_ON_MISSING_CREATOR_PROPERTIES, FAIL_ON_NULL_CREATOR_PROPERTIES)
              .readValue(Files.readAllBytes(file));
      if (summary == null || summary.version != VERSION) {
        throw new IllegalArgumentException(problem);
      }
      return summary.survey.from(file.toString());
    } catch (JacksonException e) {
      throw new IllegalArgumentException(problem, e);
    }
  }
}
