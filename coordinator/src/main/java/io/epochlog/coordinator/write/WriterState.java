package io.epochlog.coordinator.write;

/**
 * The states of a {@link WriterController}.
 *
 * <pre>
 * Idle -> Planned -> Starting -> Running -> Collecting -> Committing -> Running
 * Idle -> Running, if a new leader adopts the generation
 * </pre>
 *
 * A failure, a rescale or the end of the input leads to {@link Idle}. Any state leads to {@link
 * Stopped}, which is final.
 */
sealed interface WriterState {
  /** A state in which the writers of {@link #generation} are assigned and served. */
  sealed interface Active extends WriterState {
    WriterGeneration generation();
  }

  /** There is no generation. */
  record Idle() implements WriterState {}

  /** The command that starts a generation is in flight. */
  record Planned() implements WriterState {}

  /** Some writers have not reported their start. */
  record Starting(WriterGeneration generation) implements Active {}

  /** No phase is open. */
  record Running(WriterGeneration generation) implements Active {}

  /** A barrier has been issued, and its checkpoint has not been submitted. */
  record Collecting(WriterGeneration generation) implements Active {}

  /** The command that commits a checkpoint is in flight. */
  record Committing(WriterGeneration generation) implements Active {}

  /** The term or the log has ended. */
  record Stopped() implements WriterState {}

  /**
   * Returns whether the transition to {@code next} is legal, and its generation's phase fits it.
   */
  default boolean canChangeTo(WriterState next) {
    return switch (next) {
      case Stopped _ -> true;
      case Idle _ -> this instanceof Planned || this instanceof Active;
      case Planned _ -> this instanceof Idle;
      case Starting _ -> this instanceof Planned;
      case Running(WriterGeneration generation) ->
          (equals(generation.isAdopted() ? new Idle() : new Starting(generation))
                  || equals(new Committing(generation)))
              && generation.findOpenPhase() == null;
      case Collecting(WriterGeneration generation) ->
          equals(new Running(generation)) && generation.findOpenPhase() != null;
      case Committing(WriterGeneration generation) ->
          equals(new Collecting(generation)) && generation.areReportsComplete();
    };
  }
}
