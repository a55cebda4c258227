/**
 * Lets an application read a log. {@link io.epochlog.client.consumer.LogReader} is the entry point.
 */
@NullMarked
package io.epochlog.client.consumer;

import org.jspecify.annotations.NullMarked;
