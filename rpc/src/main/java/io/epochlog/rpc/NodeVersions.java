package io.epochlog.rpc;

import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.NodeVersion;

/** The release and the range of feature levels that a node advertises. */
public final class NodeVersions {
  /** The version of this process. */
  public static final NodeVersion CURRENT =
      createVersion("0.6.0", FeatureLevel.PREVIOUS, FeatureLevel.LATEST);

  /** The only release that passes the handshake and advertises no version. */
  private static final NodeVersion UNADVERTISED =
      createVersion("0.3.0", FeatureLevel.V0_3, FeatureLevel.V0_3);

  private NodeVersions() {}

  /** Returns the version of a node whose message had {@code advertised}, which may be unset. */
  public static NodeVersion resolveVersion(NodeVersion advertised) {
    return advertised.getRelease().isEmpty() ? UNADVERTISED : advertised;
  }

  /** Returns whether a node of {@code version} can run at {@code level}. */
  public static boolean supportsLevel(NodeVersion version, FeatureLevel level) {
    return version.getMinFeatureLevel() <= level.getNumber()
        && level.getNumber() <= version.getMaxFeatureLevel();
  }

  /** Returns the version that {@code release} advertises. */
  public static NodeVersion createVersion(String release, FeatureLevel min, FeatureLevel max) {
    return NodeVersion.newBuilder()
        .setRelease(release)
        .setMinFeatureLevel(min.getNumber())
        .setMaxFeatureLevel(max.getNumber())
        .build();
  }
}
