package io.epochlog.connector.flink.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.types.StringValue;

/** The enumerator's state, a subtask's report of its restored state, and the answer to that. */
public record ProgressList(List<ReadProgress> entries) implements SourceEvent {
  static final SimpleVersionedSerializer<ProgressList> SERIALIZER =
      new Serializer<>(ProgressList::entries, ProgressList::new);
  static final SimpleVersionedSerializer<ReadProgress> ENTRY_SERIALIZER =
      new Serializer<>(List::of, entries -> entries.get(0));

  /** Copies the list. */
  public ProgressList {
    entries = List.copyOf(entries);
  }

  private record Serializer<T>(
      Function<T, List<ReadProgress>> toEntries, Function<List<ReadProgress>, T> fromEntries)
      implements SimpleVersionedSerializer<T> {
    @Override
    public int getVersion() {
      return 1;
    }

    @Override
    public byte[] serialize(T value) throws IOException {
      DataOutputSerializer output = new DataOutputSerializer(1024);
      for (ReadProgress entry : toEntries.apply(value)) {
        StringValue.writeString(entry.position(), output);
        output.writeInt(entry.firstVnode());
        output.writeInt(entry.nextSequences().size());
        for (long sequence : entry.nextSequences()) {
          output.writeLong(sequence);
        }
      }
      return output.getCopyOfBuffer();
    }

    @Override
    public T deserialize(int version, byte[] bytes) throws IOException {
      if (version != getVersion()) {
        throw new IOException(
            "the source's state has version %d; expected %d".formatted(version, getVersion()));
      }
      DataInputDeserializer input = new DataInputDeserializer(bytes);
      List<ReadProgress> entries = new ArrayList<>();
      while (input.available() > 0) {
        String position = StringValue.readString(input);
        int firstVnode = input.readInt();
        List<Long> sequences = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
          sequences.add(input.readLong());
        }
        entries.add(new ReadProgress(position, firstVnode, sequences));
      }
      return fromEntries.apply(entries);
    }
  }
}
