package dev.abreast.server;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;

/** Loads the client port's certificate and key, and tries them before any client has to. */
final class Certificates {
  private Certificates() {}

  static SslContext load(NodeConfig.Tls files) throws IOException {
    SslContext context;
    try {
      context =
          SslContextBuilder.forServer(
                  files.certificateChain().toFile(), files.privateKey().toFile())
              .build();
    } catch (IllegalArgumentException unreadable) {
      throw new IOException(
          unreadable.getMessage() + "; give PEM files, with an RSA or EC key in PKCS #8",
          unreadable);
    }
    if (!canShakeHands(context)) {
      throw new IOException(
          "the key in %s is not that of the first certificate in %s"
              .formatted(files.privateKey(), files.certificateChain()));
    }
    return context;
  }

  /** In memory, with a client that checks only that the key belongs to the certificate. */
  private static boolean canShakeHands(SslContext context) throws IOException {
    SslHandler dialler =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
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
