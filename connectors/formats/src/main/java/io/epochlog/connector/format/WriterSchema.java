package io.epochlog.connector.format;

import com.google.protobuf.Descriptors.FileDescriptor;
import java.util.SequencedMap;
import org.apache.avro.NameValidator;

/** The schema with which a record was written. Immutable. */
sealed interface WriterSchema {
  record Avro(org.apache.avro.Schema schema) implements WriterSchema {}

  record Protobuf(FileDescriptor file) implements WriterSchema {}

  /** A JSON Schema. It is not needed to read its records. */
  record Json() implements WriterSchema {}

  /**
   * Parses a schema of a registry's {@code schemaType}. The parsers throw unchecked exceptions.
   *
   * @param references the texts of the schemas that it needs, by name, each after its own
   *     references
   */
  static WriterSchema parse(
      String schemaType, String text, SequencedMap<String, String> references) {
    return switch (schemaType) {
      case "AVRO" -> {
        // The registry has accepted the schema, and neither names nor defaults affect decoding.
        var parser =
            new org.apache.avro.Schema.Parser(NameValidator.NO_VALIDATION)
                .setValidateDefaults(false);
        references.values().forEach(parser::parse);
        yield new Avro(parser.parse(text));
      }
      case "PROTOBUF" -> new Protobuf(ProtoFiles.compileFile(text, references));
      case "JSON" -> new Json();
      default -> throw new IllegalArgumentException("unknown schemaType " + schemaType);
    };
  }
}
