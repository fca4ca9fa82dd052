package dev.quorate.server.simulation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.net.SocketAddress;
import java.util.function.Consumer;

/** An active channel whose output goes to a callback. */
public final class SimulatedChannel extends AbstractChannel {
  private static final ChannelMetadata METADATA = new ChannelMetadata(false);

  private final ChannelConfig config =
      new DefaultChannelConfig(this).setAllocator(new UnpooledByteBufAllocator(false, true));
  private final Consumer<byte[]> onWrite;
  private final Runnable onClose;
  private boolean isOpen = true;

  SimulatedChannel(SimulatedEventLoop loop, Consumer<byte[]> onWrite, Runnable onClose) {
    super(null);
    this.onWrite = onWrite;
    this.onClose = onClose;
    var _ = loop.register(this);
  }

  void receive(byte[] bytes) {
    if (isOpen) {
      pipeline().fireChannelRead(Unpooled.copiedBuffer(bytes)).fireChannelReadComplete();
    }
  }

  public void closeNow() {
    var _ = close();
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer output) {
    while (output.current() instanceof ByteBuf bytes) {
      onWrite.accept(ByteBufUtil.getBytes(bytes));
      output.remove();
    }
  }

  @Override
  protected void doClose() {
    isOpen = false;
    onClose.run();
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public boolean isActive() {
    return isOpen;
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new AbstractUnsafe() {
      @Override
      public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
        throw new UnsupportedOperationException();
      }
    };
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return true;
  }

  @Override
  protected SocketAddress localAddress0() {
    return null;
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return null;
  }

  @Override
  protected void doBind(SocketAddress address) {
    throw new UnsupportedOperationException();
  }

  @Override
  protected void doDisconnect() {
    throw new UnsupportedOperationException();
  }

  @Override
  protected void doBeginRead() {
    // Input is pushed by receive().
  }
}
