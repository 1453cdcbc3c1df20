package dev.abreast.server.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The secret that a cluster's nodes share. Only keys derived from it leave this class. */
public final class Secret {
  private static final int MIN_BYTES = 16;
  private static final String ALGORITHM = "HmacSHA256";

  private final SecretKeySpec key;

  private Secret(byte[] bytes) {
    key = new SecretKeySpec(bytes, ALGORITHM);
  }

  /** Reads a secret. White space around it is ignored, since editors add line ends. */
  public static Secret read(Path file) throws IOException {
    byte[] bytes = Files.readString(file, ISO_8859_1).strip().getBytes(ISO_8859_1);
    if (bytes.length < MIN_BYTES) {
      throw new IOException(
          "%s holds %d bytes, and a secret needs %d or more; make one with: openssl rand -hex 32"
              .formatted(file, bytes.length, MIN_BYTES));
    }
    return new Secret(bytes);
  }

  /** A secret that no other process has. */
  public static Secret random() {
    byte[] bytes = new byte[2 * MIN_BYTES];
    new SecureRandom().nextBytes(bytes);
    return new Secret(bytes);
  }

  /** A key for one purpose, which reveals neither the secret nor the key for any other purpose. */
  public byte[] derive(String purpose) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return mac.doFinal(purpose.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, e);
    }
  }
}
