package io.epochlog.examples;

import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.storage.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.UUID;

/**
 * Stores the sum and the progress of each vnode in one properties file. Replacing that file under a
 * lock is the transaction, so the sum and the progress change together or not at all.
 */
final class SumConnection implements SinkConnection {
  private interface Transaction {
    void updateValues(Properties stored) throws SinkException;
  }

  private final Path file;
  private final SinkClaim claim;

  /**
   * A later claim replaces it in the file, which fences this connection even within a generation.
   */
  private final String ownerId = UUID.randomUUID().toString();

  private long uncommittedSum;

  SumConnection(Path file, SinkClaim claim) {
    this.file = file;
    this.claim = claim;
  }

  @Override
  public List<VnodeProgress> claimVnodes(List<VnodeProgress> initial) throws SinkException {
    List<VnodeProgress> current = new ArrayList<>();
    runTransaction(
        file,
        stored -> {
          for (VnodeProgress start : initial) {
            int vnode = start.vnode();
            if (getValue(stored, vnode, "generation", 0) > claim.generation().value()) {
              throw new SinkException(
                  SinkException.Kind.FENCED, "vnode " + vnode + " has a later generation", null);
            }
            VnodeProgress progress =
                new VnodeProgress(
                    vnode,
                    new Epoch(getValue(stored, vnode, "epoch", start.epoch().value())),
                    getValue(stored, vnode, "sequence", start.nextSequence()));
            setProgress(stored, progress);
            current.add(progress);
          }
        });
    return current;
  }

  @Override
  public void writeRows(RowBatch rows) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      uncommittedSum += rows.getColumn(0).getLong(row);
    }
  }

  @Override
  public void commitRows(List<ProgressUpdate> updates) throws SinkException {
    runTransaction(
        file,
        stored -> {
          for (ProgressUpdate update : updates) {
            int vnode = update.progress().vnode();
            if (!ownerId.equals(stored.getProperty(formatKey(vnode, "owner")))
                || getValue(stored, vnode, "sequence", -1) != update.expectedSequence()) {
              throw new SinkException(
                  SinkException.Kind.FENCED, "another reader has moved vnode " + vnode, null);
            }
            setProgress(stored, update.progress());
          }
          stored.setProperty(
              "sum",
              Long.toString(Long.parseLong(stored.getProperty("sum", "0")) + uncommittedSum));
        });
    uncommittedSum = 0;
  }

  /** No call waits for anything but the local disk. */
  @Override
  public void abort() {}

  @Override
  public void close() {}

  /** The file lock excludes only other processes. */
  private static synchronized void runTransaction(Path file, Transaction transaction)
      throws SinkException {
    try (FileChannel lockFile =
            FileChannel.open(
                Path.of(file + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock lock = lockFile.tryLock()) {
      if (lock == null) {
        throw new IOException("another reader holds the lock");
      }
      Properties stored = new Properties();
      if (Files.exists(file)) {
        stored.load(new ByteArrayInputStream(Files.readAllBytes(file)));
      }
      transaction.updateValues(stored);
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      stored.store(bytes, null);
      DurableFiles.replaceFile(file, bytes.toByteArray());
    } catch (IOException | OverlappingFileLockException failure) {
      throw new SinkException(
          SinkException.Kind.RETRYABLE, "cannot update " + file + ": " + failure, failure);
    }
  }

  private long getValue(Properties stored, int vnode, String field, long defaultValue) {
    return Long.parseLong(stored.getProperty(formatKey(vnode, field), Long.toString(defaultValue)));
  }

  private void setProgress(Properties stored, VnodeProgress progress) {
    stored.setProperty(formatKey(progress.vnode(), "owner"), ownerId);
    stored.setProperty(
        formatKey(progress.vnode(), "generation"), Long.toString(claim.generation().value()));
    stored.setProperty(
        formatKey(progress.vnode(), "epoch"), Long.toString(progress.epoch().value()));
    stored.setProperty(
        formatKey(progress.vnode(), "sequence"), Long.toString(progress.nextSequence()));
  }

  private String formatKey(int vnode, String field) {
    return claim.sinkId() + "." + vnode + "." + field;
  }
}
