package dev.abreast.cli;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class DefineCommandTest {
  @Test
  void aCheckNamesTheLimitThatAFilePasses(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("names.json");
    Files.writeString(file, "{" + " ".repeat(Limits.DEFINITION_BYTES) + "}");
    var command =
        CommandLine.populateCommand(new DefineCommand(), "--check", "--replace", file.toString());

    assertThatExceptionOfType(AbreastException.class)
        .isThrownBy(command::call)
        .withMessageContaining(Limits.DEFINITION_BYTES + " bytes")
        .returns(ErrorCode.TOO_LARGE, AbreastException::code);
  }
}
