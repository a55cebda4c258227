/** The coordinated sink for Apache Iceberg tables. */
@NullMarked
package io.epochlog.connector.iceberg;

import org.jspecify.annotations.NullMarked;
