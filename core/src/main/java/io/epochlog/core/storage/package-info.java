/** A node's data directory, and file operations that survive a power loss. */
@NullMarked
package io.epochlog.core.storage;

import org.jspecify.annotations.NullMarked;
