package dev.abreast.graph;

import dev.abreast.graph.memory.Bytes;

/**
 * What a client sent, for a commit that uses names. The log knows a retry by it, even if the names
 * have since come to stand for something else, or for nothing.
 *
 * @param hash of the request as it was sent
 * @param claimsHash of the claims that its definitions used
 * @param isLookUp whether its names could not be put in. It then asks for an earlier outcome, and
 *     gets {@link Definitions#OUTDATED} if there is none
 */
public record NamedRequest(long hash, long claimsHash, boolean isLookUp) {
  public static NamedRequest of(long hash, byte[] claims) {
    return new NamedRequest(hash, new Bytes(0).wrap(claims).hash(), false);
  }

  public static NamedRequest lookUp(long hash) {
    return new NamedRequest(hash, 0, true);
  }

  public static NamedRequest read(Bytes in) {
    return new NamedRequest(in.readLong(), in.readLong(), in.readByte() != 0);
  }

  void write(Bytes out) {
    out.writeLong(hash).writeLong(claimsHash).writeByte(isLookUp ? 1 : 0);
  }
}
