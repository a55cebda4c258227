package io.epochlog.cli.bench;

import io.epochlog.testing.ValkeyServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import redis.clients.jedis.Jedis;

/** Temporary Valkey servers, which end with this JVM at the latest. */
final class LocalValkey implements AutoCloseable {
  private final List<ValkeyServer> servers = new CopyOnWriteArrayList<>();

  LocalValkey(Path directory, int shardCount) throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    for (int shard = 0; shard < shardCount; shard++) {
      servers.add(new ValkeyServer("valkey", directory.resolve("valkey-" + shard)));
    }
  }

  OnlineStore getStore() {
    return new OnlineStore(servers.stream().map(ValkeyServer::getUrl).toList(), 0);
  }

  /** Returns the user and system time of the servers and of their exited child processes. */
  double readCpuSeconds() {
    return sumInfoFields("cpu", "used_cpu_(?:sys|user)(?:_children)?:");
  }

  /** Returns the memory that the servers have allocated for each key, metadata included. */
  OptionalLong readBytesPerKey() {
    double keyCount = sumInfoFields("keyspace", "db0:keys=");
    return keyCount == 0
        ? OptionalLong.empty()
        : OptionalLong.of(Math.round(sumInfoFields("memory", "used_memory:") / keyCount));
  }

  private double sumInfoFields(String section, String namePattern) {
    Pattern field = Pattern.compile(namePattern + "([0-9.]+)");
    double sum = 0;
    for (ValkeyServer server : servers) {
      try (Jedis client = server.openClient()) {
        sum +=
            field
                .matcher(client.info(section))
                .results()
                .mapToDouble(match -> Double.parseDouble(match.group(1)))
                .sum();
      }
    }
    return sum;
  }

  @Override
  public void close() {
    servers.forEach(ValkeyServer::close);
  }
}
