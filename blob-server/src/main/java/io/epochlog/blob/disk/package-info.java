/** The blocking storage interface of a blob node, and its implementation on files. */
@NullMarked
package io.epochlog.blob.disk;

import org.jspecify.annotations.NullMarked;
