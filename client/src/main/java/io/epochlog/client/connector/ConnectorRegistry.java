package io.epochlog.client.connector;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.text.Suggestions;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobSpec;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** The available types of sources and sinks, and the feature level at which they run. Immutable. */
public final class ConnectorRegistry {
  /** The source type of a job that Flink or an embedded writer writes. It has no factory. */
  public static final String EXTERNAL_SOURCE_TYPE = "external";

  private final Map<String, SourceFactory> sourceFactories;
  private final Map<String, SinkFactory> sinkFactories;
  private final FeatureLevel featureLevel;

  /** Creates a registry of exactly these factories. */
  public ConnectorRegistry(
      Iterable<? extends SourceFactory> sources, Iterable<? extends SinkFactory> sinks) {
    this(sources, sinks, FeatureLevel.LATEST);
  }

  private ConnectorRegistry(
      Iterable<? extends SourceFactory> sources,
      Iterable<? extends SinkFactory> sinks,
      FeatureLevel featureLevel) {
    this.featureLevel = featureLevel;
    sourceFactories = indexByType(sources, SourceFactory::getType);
    sinkFactories = indexByType(sinks, SinkFactory::getType);
  }

  /** Loads the connectors on the class path, and lists the sinks in {@code lib/sinks}. */
  public static ConnectorRegistry load() {
    return load(ConnectorRegistry.class.getClassLoader());
  }

  /** Loads the connectors on the class path and in the JAR files of {@code pluginDirectory}. */
  public static ConnectorRegistry load(Path pluginDirectory) throws IOException {
    return load(createLoader(pluginDirectory));
  }

  static ClassLoader createLoader(Path pluginDirectory) throws IOException {
    if (!Files.isDirectory(pluginDirectory)) {
      throw new IOException("plug-in directory " + pluginDirectory + " does not exist");
    }
    List<URL> jarUrls = new ArrayList<>();
    try (DirectoryStream<Path> jars = Files.newDirectoryStream(pluginDirectory, "*.jar")) {
      for (Path jar : jars) {
        jarUrls.add(jar.toUri().toURL());
      }
    }
    jarUrls.sort(Comparator.comparing(URL::toString));
    // The loader stays open for as long as the process may load a connector's classes.
    return new URLClassLoader(
        jarUrls.toArray(URL[]::new), ConnectorRegistry.class.getClassLoader());
  }

  private static ConnectorRegistry load(ClassLoader loader) {
    return new ConnectorRegistry(
        ServiceLoader.load(SourceFactory.class, loader),
        Iterables.concat(
            ServiceLoader.load(SinkFactory.class, loader), DeferredSinkFactory.listFactories()));
  }

  /** Returns a registry of the same factories for a cluster at {@code level}. */
  public ConnectorRegistry withFeatureLevel(FeatureLevel level) {
    return new ConnectorRegistry(sourceFactories.values(), sinkFactories.values(), level);
  }

  /** Returns the level of {@link #withFeatureLevel}, or else the latest one. */
  public FeatureLevel getFeatureLevel() {
    return featureLevel;
  }

  /** Wraps the stored options {@code spec}, with this registry's feature level. */
  public ConnectorOptions createOptions(ConnectorSpec spec) {
    return new ConnectorOptions(spec).withFeatureLevel(featureLevel);
  }

  /**
   * Returns the factory of the source {@code type}, in any case.
   *
   * @throws InvalidOptionException for the key {@code type} if there is none
   */
  public SourceFactory getSourceFactory(String type) {
    return getFactory(
        sourceFactories,
        "source type",
        type,
        Sets.union(sourceFactories.keySet(), Set.of(EXTERNAL_SOURCE_TYPE)));
  }

  /**
   * Returns the factory of the sink {@code type}, in any case.
   *
   * @throws InvalidOptionException for the key {@code type} if there is none
   */
  public SinkFactory getSinkFactory(String type) {
    return getFactory(sinkFactories, "sink type", type, sinkFactories.keySet());
  }

  /** Creates the sink of {@code options}, for the rows that its query makes of {@code job}'s. */
  public Sink createSink(ConnectorOptions options, JobSpec job) {
    return getSinkFactory(options.getType())
        .createSink(options, QueryPlans.getOutputSchema(job, options.toSpec()));
  }

  private static <T> T getFactory(
      Map<String, T> factories, String noun, String type, Set<String> knownTypes) {
    T factory = factories.get(type.toLowerCase(Locale.ROOT));
    if (factory == null) {
      throw new InvalidOptionException("type", Suggestions.describeUnknown(noun, type, knownTypes));
    }
    return factory;
  }

  private static <T> Map<String, T> indexByType(
      Iterable<? extends T> factories, Function<T, String> typeGetter) {
    Map<String, T> factoriesByType = new TreeMap<>();
    for (T factory : factories) {
      String type = typeGetter.apply(factory).toLowerCase(Locale.ROOT);
      T previous = factoriesByType.put(type, factory);
      if (previous != null) {
        throw new IllegalStateException(
            "%s and %s both provide the connector type \"%s\"; remove one"
                .formatted(previous.getClass().getName(), factory.getClass().getName(), type));
      }
    }
    return factoriesByType;
  }
}
