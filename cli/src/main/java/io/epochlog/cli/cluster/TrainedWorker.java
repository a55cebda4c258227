package io.epochlog.cli.cluster;

import com.google.common.reflect.ClassPath;
import io.epochlog.cli.Main;
import java.io.IOException;
import java.util.regex.Pattern;

/** The worker of a {@link TrainingRun}, whose JVM records its profile when it exits. */
public final class TrainedWorker {
  /** The classes of the connectors whose servers the run lacks. */
  private static final Pattern LOADED_CLASSES =
      Pattern.compile(
          "io\\.epochlog\\.connector\\.(formats|kafka|postgres|sql|text|valkey)\\..*"
              + "|org\\.postgresql\\.(core|jdbc|util|copy|hostchooser)\\..*"
              + "|org\\.apache\\.kafka\\.(clients\\.[A-Z]|common\\.(config|network|protocol|record)\\.).*");

  private TrainedWorker() {}

  /**
   * Runs the command {@code arguments} until the end of standard input, so never without its
   * parent.
   */
  public static void main(String[] arguments) throws IOException {
    Thread.ofPlatform().start(() -> Main.main(arguments));
    byte[] _ = System.in.readAllBytes();
    for (ClassPath.ClassInfo info : ClassPath.from(Main.class.getClassLoader()).getAllClasses()) {
      if (LOADED_CLASSES.matcher(info.getName()).matches()) {
        try {
          Class<?> _ = info.load();
        } catch (LinkageError _) {
          // It needs an optional library that the distribution lacks.
        }
      }
    }
    System.exit(0);
  }
}
