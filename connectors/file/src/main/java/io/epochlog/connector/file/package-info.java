/** A source that reads JSON Lines and CSV files, each as one split. */
@NullMarked
package io.epochlog.connector.file;

import org.jspecify.annotations.NullMarked;
