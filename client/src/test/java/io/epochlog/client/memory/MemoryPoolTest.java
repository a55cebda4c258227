package io.epochlog.client.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.memory.MemoryPool.Account;
import io.epochlog.client.memory.MemoryPool.Reservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final int LIMIT_BYTES = 1600;

  private record Request(Reservation reservation, long byteCount) {}

  private final MemoryPool pool = new MemoryPool(LIMIT_BYTES, () -> 0);

  @Test
  void leavesHalfOfPoolToLaterAccounts() {
    Account stalled = pool.openAccount();
    List<Reservation> held = Stream.generate(() -> stalled.reserveBytes(10)).limit(200).toList();

    assertThat(held).filteredOn(Reservation::isGranted).hasSize(80);
    assertThat(pool.openAccount().reserveBytes(500).isGranted()).isTrue();
  }

  @Test
  void letsOnlySmallRequestsOvertakeLargeOne() {
    Reservation first = pool.openAccount().reserveBytes(640);
    pool.openAccount().reserveBytes(640);
    List<String> grants = new ArrayList<>();
    pool.openAccount().reserveBytes(640, () -> grants.add("large"));
    pool.openAccount().reserveBytes(100, () -> grants.add("medium"));

    assertThat(pool.openAccount().reserveBytes(10).isGranted()).isTrue();
    assertThat(grants).isEmpty();
    first.close();
    assertThat(grants).containsExactly("large", "medium");
  }

  @Test
  void reportsStalledAccountsWithinTheirSharesThatBlockALargeRequest() {
    AtomicLong nanos = new AtomicLong();
    MemoryPool timedPool = new MemoryPool(LIMIT_BYTES, nanos::get);
    List<Account> accounts = Stream.generate(timedPool::openAccount).limit(16).toList();
    accounts.forEach(account -> account.reserveBytes(45));
    Account waiting = accounts.get(15);
    Duration minWait = Duration.ofSeconds(1);

    assertThat(waiting.reserveBytes(LIMIT_BYTES / 2).isGranted()).isFalse();
    assertThat(accounts).noneMatch(account -> account.isBlockingOthers(minWait));
    nanos.set(minWait.toNanos());
    accounts.get(0).reserveBytes(1);

    assertThat(accounts)
        .filteredOn(account -> !account.isBlockingOthers(minWait))
        .containsExactly(accounts.get(0), waiting);
  }

  @Test
  void grantsRequestsAboveLimitOneAfterAnother() {
    Reservation first = pool.openAccount().reserveBytes(2 * LIMIT_BYTES);
    Reservation second = pool.openAccount().reserveBytes(2 * LIMIT_BYTES);
    assertThat(List.of(first.isGranted(), second.isGranted())).containsExactly(true, false);

    first.setByteCount(1);
    assertThat(second.isGranted()).isTrue();
  }

  @Test
  void staysWithinLimitAndMakesProgressUnderRandomRequests() {
    Random random = new Random(1);
    List<Account> accounts = Stream.generate(pool::openAccount).limit(12).toList();
    List<Request> requests = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      long byteCount = 1L + random.nextInt(random.nextBoolean() ? 20 : LIMIT_BYTES / 2);
      Account account = accounts.get(random.nextInt(accounts.size()));
      requests.add(new Request(account.reserveBytes(byteCount), byteCount));
      if (requests.size() > 40) {
        requests.remove(random.nextInt(requests.size())).reservation().close();
      }
      long grantedBytes =
          requests.stream()
              .filter(request -> request.reservation().isGranted())
              .mapToLong(Request::byteCount)
              .sum();
      assertThat(grantedBytes).isBetween(1L, (long) LIMIT_BYTES);
    }
  }
}
