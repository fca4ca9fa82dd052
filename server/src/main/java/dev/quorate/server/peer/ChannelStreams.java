package dev.quorate.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Blocking streams over a peer channel, for a thread that also does disk I/O. The socket is read
 * only on demand, so a slow reader slows the sender.
 */
final class ChannelStreams implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 60;
  private static final ByteBuffer END_OF_STREAM = ByteBuffer.allocate(0);

  private final Channel channel;
  private final BlockingQueue<ByteBuffer> received = new LinkedBlockingQueue<>();
  private final InputStream input = new BufferedInputStream(new Input());
  private final OutputStream output = new BufferedOutputStream(new Output());

  /** Takes over {@code channel}; call it on the channel's event loop. */
  ChannelStreams(Channel channel) {
    this.channel = channel;
    channel.config().setAutoRead(false);
    channel.pipeline().addLast(new Receiver());
  }

  InputStream getInput() {
    return input;
  }

  OutputStream getOutput() {
    return output;
  }

  /** Closes the channel, which fails a blocked read or write. Any thread may call it. */
  @Override
  public void close() {
    var _ = channel.close();
  }

  private final class Receiver extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      if (bytes.isReadable()) {
        received.add(ByteBuffer.wrap(ByteBufUtil.getBytes(bytes)));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      received.add(END_OF_STREAM);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      close();
    }
  }

  private final class Input extends InputStream {
    private ByteBuffer current = ByteBuffer.allocate(0);
    private boolean ended;

    @Override
    public int read() throws IOException {
      byte[] single = new byte[1];
      return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if (!current.hasRemaining() && !ended) {
        current = takeBuffer();
        ended = !current.hasRemaining();
      }
      int size = Math.min(length, current.remaining());
      current.get(target, offset, size);
      return ended ? -1 : size;
    }

    @Override
    public void close() {
      ChannelStreams.this.close();
    }

    private ByteBuffer takeBuffer() throws IOException {
      if (received.isEmpty()) {
        channel.read();
      }
      try {
        ByteBuffer next = received.poll(TIMEOUT_SECONDS, SECONDS);
        if (next == null) {
          throw new SocketTimeoutException("no data from " + channel.remoteAddress());
        }
        return next;
      } catch (InterruptedException e) {
        throw new InterruptedIOException("interrupted while reading from a peer");
      }
    }
  }

  private final class Output extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
      ChannelFuture written = channel.writeAndFlush(Unpooled.wrappedBuffer(source, offset, length));
      if (!written.awaitUninterruptibly(TIMEOUT_SECONDS, SECONDS) || !written.isSuccess()) {
        throw new IOException("cannot write to " + channel.remoteAddress(), written.cause());
      }
    }
  }
}
