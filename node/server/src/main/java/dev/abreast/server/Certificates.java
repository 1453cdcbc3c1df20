package dev.abreast.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.abreast.replication.peer.PeerSecurity;
import dev.abreast.replication.peer.TlsFiles;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Files;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's certificate and key. They are tried before any client has to, and loaded again when
 * their files change. Open connections keep the pair that they began with.
 */
final class Certificates {
  /** How often {@link #renew} should be called, by one thread. */
  static final long TIMER_MILLIS = 1000;

  private static final Logger LOG = LoggerFactory.getLogger(Certificates.class);

  private final NodeConfig.Tls files;
  private volatile SslContext current;

  /** What the files held when they were last tried, or why they could not be read. */
  private String tried;

  Certificates(NodeConfig.Tls files) throws IOException {
    this.files = files;
    tried = contents();
    current = load(files);
  }

  /** For a new client. Any thread may call it. */
  SslContext current() {
    return current;
  }

  /**
   * Takes a new pair, for clients and peers. A pair that is faulty or half written changes nothing.
   */
  void renew(PeerSecurity peers) {
    String now = contents();
    if (now.equals(tried)) {
      return;
    }
    tried = now;
    try {
      SslContext renewed = load(files);
      peers.renewTls(files.certificateChain(), files.privateKey());
      current = renewed;
      LOG.info("Loaded the renewed certificate in {}", files.certificateChain());
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("The certificate stays as it was: {}", e.getMessage());
    }
  }

  private String contents() {
    try {
      return Files.readString(files.certificateChain(), ISO_8859_1)
          + Files.readString(files.privateKey(), ISO_8859_1);
    } catch (IOException unreadable) {
      return unreadable.toString();
    }
  }

  private static SslContext load(NodeConfig.Tls files) throws IOException {
    try {
      SslContext context = TlsFiles.forServer(files.certificateChain(), files.privateKey()).build();
      if (!canShakeHands(context)) {
        throw TlsFiles.notAPair(files.certificateChain(), files.privateKey());
      }
      return context;
    } catch (IllegalArgumentException faulty) {
      throw new IOException(faulty.getMessage(), faulty);
    }
  }

  /** In memory, with a client that checks only that the key belongs to the certificate. */
  private static boolean canShakeHands(SslContext context) throws IOException {
    SslHandler dialler = TlsFiles.forTrustingClient().build().newHandler(ByteBufAllocator.DEFAULT);
    var client = new EmbeddedChannel(dialler);
    var server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!client.outboundMessages().isEmpty()) {
        pass(client, server);
        pass(server, client);
      }
      return dialler.handshakeFuture().isSuccess();
    } catch (DecoderException refused) {
      return false;
    } finally {
      client.releaseOutbound();
      server.releaseOutbound();
    }
  }

  private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes; (bytes = from.readOutbound()) != null; ) {
      to.writeInbound(bytes);
    }
  }
}
