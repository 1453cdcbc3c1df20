package dev.abreast.replication.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end's side of the exchange that opens a link.
 *
 * <pre>
 * both      greeting:  magic, protocol version, a fresh nonce
 * dialler   proof:     MAC(role, both greetings, TLS certificate, its cluster id), its cluster id
 * acceptor  proof:     the same, and only once the dialler's has been checked
 * </pre>
 *
 * <p>A node that belongs to no cluster yet sends an empty id.
 */
final class Handshake {
  static final int MAX_MESSAGE_BYTES = 512;

  private static final int MAGIC = 0x41425253;
  private static final int VERSION = 1;
  private static final int NONCE_BYTES = 32;
  private static final int GREETING_BYTES = 2 * Integer.BYTES + NONCE_BYTES;
  private static final int MAC_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final PeerSecurity security;
  private final boolean dialling;
  private final String clusterId;
  private final byte[] certificateHash;
  private final Consumer<byte[]> out;
  private final byte[] greeting;
  private byte @Nullable [] remoteGreeting;
  private String remoteClusterId = "";

  /**
   * Sends the greeting.
   *
   * @param certificate the acceptor's certificate as this end sees it, or empty without TLS
   */
  Handshake(
      PeerSecurity security,
      boolean dialling,
      @Nullable String clusterId,
      byte[] certificate,
      Consumer<byte[]> out)
      throws GeneralSecurityException {
    this.security = security;
    this.dialling = dialling;
    this.clusterId = clusterId == null ? "" : clusterId;
    this.certificateHash = MessageDigest.getInstance("SHA-256").digest(certificate);
    this.out = out;
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    greeting = ByteBuffer.allocate(GREETING_BYTES).putInt(MAGIC).putInt(VERSION).put(nonce).array();
    out.accept(greeting);
  }

  /**
   * Takes the other end's next message, and returns whether it has now proved itself.
   *
   * @throws GeneralSecurityException if the other end is refused, with the reason for the operator
   */
  boolean receive(byte[] message) throws GeneralSecurityException {
    if (remoteGreeting == null) {
      checkGreeting(message);
      remoteGreeting = message;
      if (dialling) {
        out.accept(proof(true, message, clusterId));
      }
      return false;
    }
    int idBytes = Math.max(0, message.length - MAC_BYTES);
    remoteClusterId = new String(message, message.length - idBytes, idBytes, UTF_8);
    if (!security.accepts(
        Arrays.copyOf(message, message.length - idBytes),
        signed(!dialling, remoteGreeting, remoteClusterId))) {
      throw new GeneralSecurityException("it has a different cluster secret");
    }
    if (!dialling) {
      out.accept(proof(false, remoteGreeting, clusterId));
    }
    return true;
  }

  /** Whether this end has sent its proof and waits for the other's. */
  boolean awaitsProof() {
    return dialling && remoteGreeting != null;
  }

  @Nullable String remoteClusterId() {
    return remoteClusterId.isEmpty() ? null : remoteClusterId;
  }

  private static void checkGreeting(byte[] message) throws GeneralSecurityException {
    ByteBuffer fields = ByteBuffer.wrap(message);
    if (message.length < GREETING_BYTES || fields.getInt() != MAGIC) {
      throw new GeneralSecurityException("it is not an Abreast node");
    }
    int version = fields.getInt();
    if (version != VERSION) {
      throw new GeneralSecurityException(
          "it speaks peer protocol %d, and this node %d".formatted(version, VERSION));
    }
  }

  private byte[] proof(boolean ofDialler, byte[] remoteGreeting, String id)
      throws GeneralSecurityException {
    byte[] idBytes = id.getBytes(UTF_8);
    byte[] mac = security.sign(signed(ofDialler, remoteGreeting, id));
    byte[] proof = Arrays.copyOf(mac, MAC_BYTES + idBytes.length);
    System.arraycopy(idBytes, 0, proof, MAC_BYTES, idBytes.length);
    return proof;
  }

  private byte[][] signed(boolean ofDialler, byte[] remoteGreeting, String id) {
    return new byte[][] {
      (ofDialler ? "abreast peer dials" : "abreast peer takes").getBytes(UTF_8),
      dialling ? greeting : remoteGreeting,
      dialling ? remoteGreeting : greeting,
      certificateHash,
      id.getBytes(UTF_8)
    };
  }
}
