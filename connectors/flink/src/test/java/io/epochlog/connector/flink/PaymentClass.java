package io.epochlog.connector.flink;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import javax.tools.ToolProvider;

/** Compiles versions of one record class, as successive jars of an application have them. */
final class PaymentClass {
  private PaymentClass() {}

  /** Returns the class {@code Payment} with public {@code long} fields, in a loader of its own. */
  static Class<?> compileClass(Path directory, String... fieldNames)
      throws IOException, ClassNotFoundException {
    Path outputDirectory = Files.createTempDirectory(directory, "classes");
    String fields = Arrays.stream(fieldNames).map("public long %s;"::formatted).collect(joining());
    Path source =
        Files.writeString(
            outputDirectory.resolve("Payment.java"), "public class Payment {" + fields + "}");
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", source.toString()))
        .isZero();
    return new URLClassLoader(new URL[] {outputDirectory.toUri().toURL()}).loadClass("Payment");
  }
}
