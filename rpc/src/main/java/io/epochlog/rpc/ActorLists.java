package io.epochlog.rpc;

import io.epochlog.rpc.proto.Actor;
import java.util.List;

/** Identifies a list of actors. */
public final class ActorLists {
  private ActorLists() {}

  /** Returns a hash of the ids and ranges of {@code actors}. */
  public static long computeHash(List<Actor> actors) {
    com.google.common.hash.Hasher hasher = com.google.common.hash.Hashing.murmur3_128().newHasher();
    actors.forEach(
        actor ->
            hasher
                .putInt(actor.getActorId())
                .putInt(actor.getVnodes().getStart())
                .putInt(actor.getVnodes().getEnd()));
    return hasher.hash().asLong();
  }
}
