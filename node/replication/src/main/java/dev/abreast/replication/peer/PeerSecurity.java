package dev.abreast.replication.peer;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** What a node proves itself with: the cluster secret and, if links are encrypted, a key pair. */
public final class PeerSecurity {
  private static final String MAC = "HmacSHA256";

  /** It proves itself with the first, and accepts a proof by any. */
  private final List<SecretKeySpec> keys;

  private volatile @Nullable Tls tls;

  private record Tls(SslContext accepting, SslContext dialling) {}

  private PeerSecurity(List<SecretKeySpec> keys, @Nullable Tls tls) {
    this.keys = keys;
    this.tls = tls;
  }

  /** For nodes on loopback that were given no secret: they accept only each other's kind. */
  public static PeerSecurity none() {
    return withSecret("abreast: no secret".getBytes(StandardCharsets.UTF_8));
  }

  /** Links are authenticated with this secret, and not encrypted. */
  public static PeerSecurity withSecret(byte[] secret) {
    return new PeerSecurity(List.of(new SecretKeySpec(secret, MAC)), null);
  }

  /** The same, but it also accepts a peer that proves another secret. */
  public PeerSecurity alsoAccepting(byte[] secret) {
    return new PeerSecurity(
        Stream.concat(keys.stream(), Stream.of(new SecretKeySpec(secret, MAC))).toList(), tls);
  }

  /**
   * The same secret, over TLS 1.3 with this node's PEM certificate chain and PKCS #8 key.
   *
   * <p>No authority has to vouch for a peer's certificate. Each proof of the secret covers the
   * certificate that its sender saw (as in RFC 5929's {@code tls-server-end-point}), so a relay in
   * the middle, which must show its own, fails the proof.
   *
   * @throws IllegalArgumentException if a file does not hold what it should
   */
  public PeerSecurity withTls(Path certificateChain, Path privateKey) throws IOException {
    SslContext accepting =
        TlsFiles.forServer(certificateChain, privateKey).protocols("TLSv1.3").build();
    SslContext dialling = TlsFiles.forTrustingClient().protocols("TLSv1.3").build();
    return new PeerSecurity(keys, new Tls(accepting, dialling));
  }

  /** Has new links use the pair that these files now hold. It throws as {@link #withTls} does. */
  public void renewTls(Path certificateChain, Path privateKey) throws IOException {
    tls = withTls(certificateChain, privateKey).tls;
  }

  @Nullable SslHandler newTlsHandler(boolean dialling) {
    return tls == null
        ? null
        : (dialling ? tls.dialling() : tls.accepting()).newHandler(ByteBufAllocator.DEFAULT);
  }

  byte[] sign(byte[]... parts) throws GeneralSecurityException {
    return signWith(keys.getFirst(), parts);
  }

  boolean accepts(byte[] signature, byte[]... parts) throws GeneralSecurityException {
    boolean isRight = false;
    for (SecretKeySpec key : keys) {
      isRight |= MessageDigest.isEqual(signature, signWith(key, parts));
    }
    return isRight;
  }

  private static byte[] signWith(SecretKeySpec key, byte[]... parts)
      throws GeneralSecurityException {
    Mac mac = Mac.getInstance(MAC);
    mac.init(key);
    for (byte[] part : parts) {
      mac.update(part);
    }
    return mac.doFinal();
  }
}
