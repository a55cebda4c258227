/** What a job stores about one topic, in its options and offsets, and the rules that they imply. */
@NullMarked
package io.epochlog.connector.kafka.source.topic;

import org.jspecify.annotations.NullMarked;
