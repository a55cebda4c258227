package io.epochlog.coordinator.consensus.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import io.epochlog.coordinator.consensus.ReplicatedStateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps the first line of each command, and returns the number of commands so far. */
final class ListStateMachine implements ReplicatedStateMachine {
  private final List<String> values = new CopyOnWriteArrayList<>();
  private volatile boolean leading;
  private final AtomicInteger restoreCount = new AtomicInteger();

  @Override
  public byte[] applyCommand(byte[] command) {
    values.add(new String(command, UTF_8).lines().findFirst().orElseThrow());
    return Integer.toString(values.size()).getBytes(UTF_8);
  }

  @Override
  public Snapshot captureSnapshot() {
    List<String> copy = List.copyOf(values);
    return output -> output.write(String.join("\n", copy).getBytes(UTF_8));
  }

  @Override
  public void restoreSnapshot(InputStream input) throws IOException {
    values.clear();
    values.addAll(new String(input.readAllBytes(), UTF_8).lines().toList());
    restoreCount.incrementAndGet();
  }

  @Override
  public void startLeading() {
    Preconditions.checkState(!leading, "startLeading was called twice");
    leading = true;
  }

  @Override
  public void stopLeading() {
    leading = false;
  }

  List<String> getValues() {
    return List.copyOf(values);
  }

  boolean isLeading() {
    return leading;
  }

  int getRestoreCount() {
    return restoreCount.get();
  }
}
