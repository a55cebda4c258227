package io.epochlog.system.operations;

import io.epochlog.core.feature.FeatureLevel;
import java.io.IOException;

/** Upgrades a cluster of the oldest release that can run beside this one. */
class OldestRollingUpgradeIT extends RollingUpgradeIT {
  OldestRollingUpgradeIT() throws IOException {}

  @Override
  FeatureLevel getPreviousLevel() {
    return FeatureLevel.OLDEST;
  }
}
