package io.epochlog.worker.sink.backlog;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.rpc.proto.RunSection;
import io.epochlog.worker.combine.ChangeReader;
import io.epochlog.worker.combine.TableDefinition;
import io.epochlog.worker.run.RunException;
import io.epochlog.worker.run.RunWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the output of a merge as one run. Confined to the reader loop. */
final class RunUpload {
  private final TableDefinition definition;
  private final Merge merge;
  private final RunWriter writer;
  private final Consumer<List<RunSection>> onSuccess;

  // Changed by the running step.
  private final List<RunSection.Builder> sections = new ArrayList<>();
  private BacklogMerger.@Nullable Slice slice;
  private @Nullable ChangeReader changes;

  /** {@code onSuccess} gets one section for each input of the merge. */
  RunUpload(
      TableDefinition definition,
      Merge merge,
      RunWriter writer,
      Consumer<List<RunSection>> onSuccess) {
    this.definition = definition;
    this.merge = merge;
    this.writer = writer;
    this.onSuccess = onSuccess;
  }

  void continueUpload() {
    MergeSteps steps = merge.steps();
    if (hasChanges()) {
      steps.runStep(
          this::encodeChanges,
          () -> {
            if (writer.getBufferedBytes() < merge.sizes().appendBytes()) {
              continueUpload();
            } else {
              steps.handleOutcome(writer.flushBytes(), _ -> continueUpload());
            }
          });
    } else {
      steps.handleOutcome(
          writer.finishRun(),
          run ->
              onSuccess.accept(
                  sections.stream().map(section -> section.setRun(run).build()).toList()));
    }
  }

  /** Deletes the run, and returns a future that completes once no step reads the tables. */
  CompletableFuture<?> abortUpload() {
    writer.abortRun();
    return merge.steps().cancelSteps();
  }

  private boolean hasChanges() {
    return slice != null || merge.merger().hasSlices();
  }

  private void encodeChanges() {
    while (hasChanges() && writer.getBufferedBytes() < merge.sizes().appendBytes()) {
      if (slice == null) {
        slice = merge.merger().pollSlice();
        if (slice == null) {
          return;
        }
        changes = ChangeReader.readByHash(definition, slice.table());
      }
      VnodeChanges input = slice.input();
      if (requireNonNull(changes).hasChanges()) {
        writer.addChanges(input.vnode(), readBlock(changes));
      } else {
        if (slice.endsVnode()) {
          sections.add(describeSection(input));
        }
        slice = null;
      }
    }
  }

  private ChangeBatch readBlock(ChangeReader reader) {
    ChangeBatch block = reader.readChanges(Long.MAX_VALUE, merge.sizes().blockBytes());
    long byteCount = block.getRows().getVariableWidthBytes(0, block.getRows().getRowCount());
    if (byteCount > merge.sizes().maxBlockBytes()) {
      throw new RunException("a block of %d bytes is too large to merge".formatted(byteCount));
    }
    return block;
  }

  private RunSection.Builder describeSection(VnodeChanges input) {
    return writer
        .finishSection()
        .setVnode(input.vnode())
        .setStart(input.start().toMessage())
        .setFirstEpoch(input.getFirstEpoch())
        .setFirstSequence(input.getFirstSequence())
        .setEnd(input.end().toMessage());
  }
}
