package dev.abreast.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeDirectoryTest {
  @Test
  void aNodeThatPlacesNoClientsKeepsItsShareOfThem() {
    URI first = URI.create("http://a:1");
    var hello = new Response.Hello(1, "c", "a", 0, List.of("http://b:1", "http://c:1"));
    var nodes = new NodeDirectory(List.of(first), true, () -> 0, new SplittableRandom(1));
    nodes.learn(hello.nodes());

    assertThat(Stream.generate(() -> nodes.spreadFrom(first, hello).getHost()).limit(50))
        .containsOnly("a", "b", "c");
  }
}
