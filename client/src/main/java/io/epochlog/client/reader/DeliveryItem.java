package io.epochlog.client.reader;

/** An element of a lane's queue, in which each epoch's blocks are followed by its plan. */
sealed interface DeliveryItem permits PlannedBlock, EpochPlan {}
