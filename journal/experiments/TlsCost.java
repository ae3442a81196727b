import io.netty.buffer.*;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.*;
import io.netty.util.ReferenceCountUtil;
import java.io.File;
import java.lang.management.ManagementFactory;

/**
 * Prints the CPU time of mutual TLS 1.3 handshakes and records. Usage: TlsCost PROVIDER
 * TLS_DIRECTORY
 */
public class TlsCost {
  public static void main(String[] arguments) throws Exception {
    SslProvider provider = SslProvider.valueOf(arguments[0]);
    File authority = new File(arguments[1], "ca.crt");
    File certificate = new File(arguments[1], "tls.crt");
    File key = new File(arguments[1], "tls.key");
    SslContext accept =
        SslContextBuilder.forServer(certificate, key)
            .sslProvider(provider)
            .trustManager(authority)
            .clientAuth(ClientAuth.OPTIONAL)
            .protocols("TLSv1.3")
            .build();
    SslContext dial =
        SslContextBuilder.forClient()
            .sslProvider(provider)
            .keyManager(certificate, key)
            .trustManager(authority)
            .protocols("TLSv1.3")
            .endpointIdentificationAlgorithm(null)
            .build();
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    EmbeddedChannel client = null;
    EmbeddedChannel server = null;
    for (int round = 0; round < 3; round++) {
      long serverNanos = 0;
      for (int i = 0; i < 100; i++) {
        client = new EmbeddedChannel(dial.newHandler(ByteBufAllocator.DEFAULT));
        server = new EmbeddedChannel(accept.newHandler(ByteBufAllocator.DEFAULT));
        while (!client.outboundMessages().isEmpty()) {
          long startNanos = threads.getCurrentThreadCpuTime();
          transferRecords(client, server);
          serverNanos += threads.getCurrentThreadCpuTime() - startNanos;
          transferRecords(server, client);
        }
      }
      System.out.printf("handshake %d us; ", serverNanos / 100_000);
    }
    System.out.println(
        server.pipeline().get(SslHandler.class).engine().getSession().getCipherSuite());
    for (int size : new int[] {200, 2000, 16000}) {
      for (int round = 0; round < 4; round++) {
        long startNanos = threads.getCurrentThreadCpuTime();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < 30_000; i++) {
          client.writeOutbound(ByteBufAllocator.DEFAULT.directBuffer(size).writerIndex(size));
          transferRecords(client, server);
          ReferenceCountUtil.release(server.readInbound());
        }
        System.out.printf(
            "%d B: %.1f us %d B allocated; ",
            size,
            (threads.getCurrentThreadCpuTime() - startNanos) / 30e6,
            (threads.getCurrentThreadAllocatedBytes() - startBytes) / 30_000);
      }
      System.out.println();
    }
  }

  private static void transferRecords(EmbeddedChannel sender, EmbeddedChannel receiver) {
    for (Object record = sender.readOutbound(); record != null; record = sender.readOutbound()) {
      receiver.writeInbound(record);
    }
  }
}
