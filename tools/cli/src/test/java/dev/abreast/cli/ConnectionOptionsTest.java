package dev.abreast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.net.httpserver.HttpServer;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ConnectionOptionsTest {
  @ParameterizedTest
  @CsvSource({"1, 2", "24, 1"})
  void aWriteInDoubtGoesToTheNextNodeOnlyWhileItsKeyIsRemembered(long hours, int expected)
      throws Exception {
    var arrivals = new AtomicInteger();
    HttpServer mute =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    mute.createContext(
        DefineCommand.PATH,
        exchange -> {
          arrivals.incrementAndGet();
          exchange.close();
        });
    mute.start();
    try {
      String url = "--url=127.0.0.1:" + mute.getAddress().getPort();
      var options = CommandLine.populateCommand(new ConnectionOptions(), url, url);
      options.clock = () -> Instant.EPOCH.plus(Duration.ofHours(hours * arrivals.get()));

      assertThatExceptionOfType(AbreastException.class)
          .isThrownBy(() -> options.post(DefineCommand.PATH, new byte[0]))
          .returns(ErrorCode.UNKNOWN_OUTCOME, AbreastException::code);

      assertThat(arrivals).hasValue(expected);
    } finally {
      mute.stop(0);
    }
  }
}
