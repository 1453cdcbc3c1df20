package dev.abreast.replication.feed;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Names as hashes of four bytes each. It may rarely seem to hold one that it doesn't. */
public record NameSet(Set<Integer> hashes) {
  public static final NameSet NONE = new NameSet(Set.of());

  public static NameSet of(Stream<String> names) {
    return new NameSet(names.map(NameSet::hash).collect(toUnmodifiableSet()));
  }

  public boolean contains(String name) {
    return hashes.contains(hash(name));
  }

  NameSet plus(NameSet other) {
    return hashes.containsAll(other.hashes)
        ? this
        : new NameSet(
            Stream.concat(hashes.stream(), other.hashes.stream()).collect(toUnmodifiableSet()));
  }

  private static int hash(String name) {
    var checksum = new CRC32C();
    checksum.update(name.getBytes(StandardCharsets.UTF_8));
    return (int) checksum.getValue();
  }
}
