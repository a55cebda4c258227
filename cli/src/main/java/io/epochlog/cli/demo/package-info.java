/** The main job on a temporary cluster, with an outage and a crash. */
@NullMarked
package io.epochlog.cli.demo;

import org.jspecify.annotations.NullMarked;
