package io.epochlog.blob;

import static io.epochlog.blob.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.blob.FrameRange;
import io.epochlog.rpc.proto.ReadPriority;
import io.epochlog.rpc.proto.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole nodes on real files. */
class BlobNodeTest {
  @AutoClose private final TestCluster cluster = new TestCluster();
  private final List<BlobNode> nodes = new ArrayList<>();
  private final TestBlob blob = TestBlob.create(1, 40, 250_001);

  @TempDir Path path;

  @AfterEach
  void closeNodes() {
    nodes.forEach(BlobNode::close);
  }

  @Test
  void servesPipelinedAppendsAfterRestartAndDeletesThem() throws IOException {
    Replica node = cluster.createReplica();
    startNode(node);
    List<CompletableFuture<Void>> appends = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      appends.add(cluster.appendFrames(node, blob, index, index + 1));
    }
    appends.forEach(CompletableFuture::join);
    assertThat(cluster.readBlob(blob, node).join()).isEqualTo(blob.content());
    assertThatThrownBy(() -> startNode(node)).hasMessageContaining("in use");
    nodes.getFirst().close();
    assertThat(Files.readAllBytes(getBlobFile(node))).isEqualTo(blob.content());

    startNode(node);
    waitUntil(() -> cluster.readBlob(blob, node).handle((v, f) -> f == null).join());
    cluster.commandDeletion(node, 1);
    cluster.waitForLength(node, 1, -1);
    assertThat(getBlobFile(node)).doesNotExist();
  }

  @Test
  void reportsExactLengthOfFileThatCrashLeftPaddedAndRepairsIt() throws IOException {
    Replica source = cluster.createReplica();
    startNode(source);
    cluster.appendFrames(source, blob, 0, 40).join();
    Replica node = cluster.createReplica();
    startNode(node).close();
    int paddedLength = Math.ceilDiv(blob.getOffset(3), 4096) * 4096;
    Files.write(getBlobFile(node), Arrays.copyOf(blob.copyFrames(0, 3), paddedLength));

    startNode(node);
    cluster.waitForLength(node, 1, blob.getOffset(3));
    cluster.commandRepair(node, blob, source);
    cluster.waitForLength(node, 1, blob.content().length);
    assertThat(Files.readAllBytes(getBlobFile(node))).isEqualTo(blob.content());
  }

  @Test
  void servesFourHundredReadersAtOnce() throws IOException {
    Replica node = cluster.createReplica();
    startNode(node);
    cluster.appendFrames(node, blob, 0, 40).join();
    List<CompletableFuture<Boolean>> reads = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      byte[] expected = blob.copyFrames(index % 38, index % 38 + 2);
      List<FrameRange> ranges = blob.frames().subList(index % 38, index % 38 + 2);
      reads.add(
          cluster
              .readFrames(1, ranges, ReadPriority.HISTORICAL, node)
              .handle(
                  (bytes, failure) ->
                      failure == null
                          ? Arrays.equals(bytes, expected)
                          : failure.getMessage().contains("OVERLOADED")));
    }
    assertThat(reads.stream().map(CompletableFuture::join)).containsOnly(true);
    assertThat(cluster.readBlob(blob, node).join()).isEqualTo(blob.content());
  }

  private BlobNode startNode(Replica node) throws IOException {
    nodes.add(BlobNode.start(cluster.createNodeConfig(node, path.resolve(node.getNodeId()))));
    return nodes.getLast();
  }

  private Path getBlobFile(Replica node) {
    return path.resolve(node.getNodeId()).resolve("blobs/1.blob");
  }
}
