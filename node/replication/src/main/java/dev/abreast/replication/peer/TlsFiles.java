package dev.abreast.replication.peer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;

/** Reads a certificate chain and its key. Netty's own reader knows only RSA, DSA and EC keys. */
public final class TlsFiles {
  private static final int DIGITAL_SIGNATURE = 0;

  private TlsFiles() {}

  /**
   * Starts the settings of a server that shows this chain.
   *
   * @throws IllegalArgumentException if a file does not hold what it should
   */
  public static SslContextBuilder forServer(Path certificateChain, Path privateKey)
      throws IOException {
    List<X509Certificate> chain = new ArrayList<>();
    try {
      for (byte[] encoded : blocks(certificateChain, "CERTIFICATE")) {
        chain.add(
            (X509Certificate)
                CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(encoded)));
      }
    } catch (CertificateException e) {
      throw new IllegalArgumentException(certificateChain + " has a damaged certificate", e);
    }
    var encoded = new PKCS8EncodedKeySpec(blocks(privateKey, "PRIVATE KEY").getFirst());
    try {
      var keys = KeyFactory.getInstance(chain.getFirst().getPublicKey().getAlgorithm());
      PrivateKey key = keys.generatePrivate(encoded);
      return SslContextBuilder.forServer(key, chain)
          .sslProvider(suitsBoringSsl(key, chain) ? SslProvider.OPENSSL : SslProvider.JDK)
          .option(OpenSslContextOption.USE_TASKS, false)
          // Netty would compress the chain anew for each handshake, to save a few hundred bytes.
          .option(
              OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
              OpenSslCertificateCompressionConfig.newBuilder().build());
    } catch (GeneralSecurityException e) {
      throw notAPair(certificateChain, privateKey);
    }
  }

  /**
   * BoringSSL's handshakes are far cheaper. But Netty gives it only RSA and EC keys, and it may
   * refuse a certificate whose key usage leaves out signatures, which many clients accept.
   */
  private static boolean suitsBoringSsl(PrivateKey key, List<X509Certificate> chain) {
    X509Certificate own = chain.getFirst();
    boolean[] usage = own.getKeyUsage();
    boolean suits =
        Set.of("RSA", "EC").contains(own.getPublicKey().getAlgorithm())
            && (usage == null || usage[DIGITAL_SIGNATURE]);
    if (!suits || !OpenSsl.isAvailable()) {
      return false;
    }
    try {
      // It has rules of its own, such as a limit on an RSA key's public exponent.
      ReferenceCountUtil.release(
          SslContextBuilder.forServer(key, chain).sslProvider(SslProvider.OPENSSL).build());
      return true;
    } catch (SSLException _) {
      return false;
    }
  }

  /** Starts the settings of a client that takes any certificate, with any kind of key. */
  public static SslContextBuilder forTrustingClient() {
    return SslContextBuilder.forClient()
        .sslProvider(SslProvider.JDK)
        .trustManager(InsecureTrustManagerFactory.INSTANCE)
        .endpointIdentificationAlgorithm(null);
  }

  public static IllegalArgumentException notAPair(Path certificateChain, Path privateKey) {
    return new IllegalArgumentException(
        "the key in %s is not that of the first certificate in %s"
            .formatted(privateKey, certificateChain));
  }

  /** The blocks of one kind in a PEM file, of which there is at least one. */
  private static List<byte[]> blocks(Path file, String kind) throws IOException {
    List<byte[]> blocks =
        Pattern.compile("-BEGIN " + kind + "-+([^-]+)-+END")
            .matcher(Files.readString(file, ISO_8859_1))
            .results()
            .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
            .toList();
    if (blocks.isEmpty()) {
      throw new IllegalArgumentException(
          "%s has no BEGIN %s; give PEM files, with an unencrypted key in PKCS #8"
              .formatted(file, kind));
    }
    return blocks;
  }
}
