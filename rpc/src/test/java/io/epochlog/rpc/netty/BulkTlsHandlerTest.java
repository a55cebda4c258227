package io.epochlog.rpc.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.rpc.config.TlsFiles;
import io.epochlog.rpc.tls.CertificateAuthority;
import io.epochlog.rpc.tls.Role;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BulkTlsHandlerTest {
  private final EmbeddedChannel client = new EmbeddedChannel();
  private final EmbeddedChannel server = new EmbeddedChannel();

  @AutoClose("releaseContexts")
  private TlsContexts tls;

  @BeforeEach
  void completeHandshake(@TempDir Path directory) throws IOException {
    assumeTrue(OpenSsl.isAvailable(), "BoringSSL loads");
    TlsFiles files =
        CertificateAuthority.openOrCreate(directory, "cluster-a")
            .issueCredentials(directory, "blob-0", Role.BLOB);
    tls = new TlsContexts(files, "cluster-a", true);
    server.pipeline().addLast(tls.prepareServerHandlers(ByteBufAllocator.DEFAULT).get());
    client.pipeline().addLast(tls.createClientHandler(ByteBufAllocator.DEFAULT));
    while (!client.outboundMessages().isEmpty()) {
      transferRecords(client, server);
      transferRecords(server, client);
    }
    for (EmbeddedChannel sender : List.of(server, client)) {
      EmbeddedChannel receiver = sender.equals(server) ? client : server;
      sender.writeOutbound(Unpooled.copiedBuffer("intact", UTF_8));
      transferRecords(sender, receiver);
      ByteBuf received = receiver.readInbound();
      assertThat(received.toString(UTF_8)).isEqualTo("intact");
      received.release();
    }
  }

  @AfterEach
  void releaseBuffers() {
    for (EmbeddedChannel channel : List.of(server, client)) {
      channel.pipeline().removeFirst();
      channel.finishAndReleaseAll();
    }
  }

  @Test
  void failsInTheReadThatEndsWithACorruptRecord() {
    client.writeOutbound(Unpooled.copiedBuffer("corrupt", UTF_8));
    ByteBuf records = client.readOutbound();
    int lastIndex = records.writerIndex() - 1;
    records.setByte(lastIndex, records.getByte(lastIndex) ^ 1);

    assertThatThrownBy(() -> server.writeInbound(records)).isInstanceOf(SSLException.class);
    assertThat(server.inboundMessages()).isEmpty();
    assertThatThrownBy(() -> transferRecords(server, client))
        .hasMessageContaining("BAD_RECORD_MAC");
  }

  @Test
  void requestsNoReadWhileAutoReadIsOff() {
    AtomicInteger readCount = new AtomicInteger();
    server.config().setAutoRead(false);
    server
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void read(ChannelHandlerContext context) {
                readCount.incrementAndGet();
              }
            });

    client.writeOutbound(Unpooled.copiedBuffer("request", UTF_8));
    transferRecords(client, server);
    server.pipeline().removeFirst();

    assertThat(server.inboundMessages()).hasSize(1);
    assertThat(readCount).hasValue(0);
  }

  private static void transferRecords(EmbeddedChannel sender, EmbeddedChannel receiver) {
    while (!sender.outboundMessages().isEmpty()) {
      receiver.writeInbound(sender.<ByteBuf>readOutbound());
    }
  }
}
