/** The feature level, which lets nodes of two releases form one cluster. */
@NullMarked
package io.epochlog.core.feature;

import org.jspecify.annotations.NullMarked;
