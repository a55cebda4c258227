package io.epochlog.system;

import com.google.protobuf.CodedOutputStream;
import io.epochlog.testing.SchemaRegistryServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;

/**
 * How a {@link PaymentStream} writes its records and how its job reads them.
 *
 * @param name names the job and its table
 * @param sourceOptions entries of the source's YAML flow mapping, each after a comma
 */
record PaymentFormat(String name, String sourceOptions, Encoder encoder) {
  /** Encodes a value with the fields {@code card_id}, {@code payments} of 1, and {@code amount}. */
  interface Encoder {
    byte[] encodePayment(String card, long amount);
  }

  /** Returns the formats that {@link KafkaToPostgresIT} runs side by side. */
  static List<PaymentFormat> listFormats(SchemaRegistryServer registry) {
    String registryOption = ", schema_registry: {url: '" + registry.getUrl() + "'}";
    int avroId =
        registry.registerSchema(
            "avro",
            "AVRO",
            """
        {"type": "record", "name": "Payment", "fields": [{"name": "card_id", "type": "string"},
          {"name": "payments", "type": "int"}, {"name": "amount", "type": "long"}]}
        """);
    int protobufId =
        registry.registerSchema(
            "protobuf",
            "PROTOBUF",
            """
        syntax = "proto3";
        message Payment { string card_id = 1; int32 payments = 2; int64 amount = 3; }
        """);
    return List.of(
        new PaymentFormat(
            TestCluster.JOB_NAME,
            "",
            (card, amount) ->
                "{\"card_id\": \"%s\", \"payments\": 1, \"amount\": %d}"
                    .formatted(card, amount)
                    .getBytes(StandardCharsets.UTF_8)),
        new PaymentFormat(
            "avro",
            ", format: avro" + registryOption,
            (card, amount) -> SchemaRegistryServer.addHeader(avroId, encodeAvro(card, amount))),
        new PaymentFormat(
            "protobuf",
            ", format: protobuf" + registryOption,
            (card, amount) ->
                SchemaRegistryServer.addHeader(protobufId, encodeProtobuf(card, amount))));
  }

  private static byte[] encodeAvro(String card, long amount) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    BinaryEncoder output = EncoderFactory.get().directBinaryEncoder(bytes, null);
    try {
      output.writeString(card);
      output.writeInt(1);
      output.writeLong(amount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static byte[] encodeProtobuf(String card, long amount) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      // The message indexes of the file's first message.
      output.writeSInt32NoTag(0);
      output.writeString(1, card);
      output.writeInt32(2, 1);
      output.writeInt64(3, amount);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
