package dev.abreast.server.port;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Stops a listening port from accepting while its connections hold all the descriptors that they
 * may. A connection is counted or closed only on its own thread, which may be busy, and the node
 * must be able to open its files meanwhile. New connections wait in the kernel's queue.
 */
final class Acceptor extends ChannelInboundHandlerAdapter {
  private final int mostDescriptors;
  private final AtomicInteger descriptors = new AtomicInteger();

  Acceptor(int mostDescriptors) {
    this.mostDescriptors = mostDescriptors;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel port = context.channel();
    descriptors.incrementAndGet();
    var _ = ((Channel) message).closeFuture().addListener(_ -> onClose(port));
    acceptIfThereIsRoom(port);
    context.fireChannelRead(message);
  }

  private void onClose(Channel port) {
    if (descriptors.getAndDecrement() == mostDescriptors && !port.eventLoop().isShuttingDown()) {
      port.eventLoop().execute(() -> acceptIfThereIsRoom(port));
    }
  }

  private void acceptIfThereIsRoom(Channel port) {
    port.config().setAutoRead(descriptors.get() < mostDescriptors);
  }
}
