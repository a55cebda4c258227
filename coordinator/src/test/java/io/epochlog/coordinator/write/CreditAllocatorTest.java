package io.epochlog.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CreditAllocatorTest {
  private final CreditAllocator credit = new CreditAllocator(2);

  @Test
  void dividesTheRoomEquallyAndRepeatsAGrantUnchanged() {
    assertThat(credit.grantCredit(0, 1000)).isEqualTo(500);
    assertThat(credit.grantCredit(0, 1000)).isEqualTo(500);
    assertThat(credit.grantCredit(1, 1000)).isEqualTo(500);
  }

  @Test
  void movesCreditOnlyAfterItsHolderConfirmsTheLowerLimit() {
    credit.grantCredit(0, 1000);
    credit.grantCredit(1, 1000);
    credit.recordCommit(0, 500);

    assertThat(credit.grantCredit(0, 500)).isEqualTo(500);
    assertThat(credit.grantCredit(1, 500)).isEqualTo(250);
    assertThat(credit.grantCredit(0, 500)).isEqualTo(500);
    credit.confirmLimit(1, 250);
    assertThat(credit.grantCredit(0, 500)).isEqualTo(750);
  }

  @Test
  void grantsNothingPastTheCapAndTheLastByteBelowIt() {
    assertThat(credit.grantCredit(0, -10)).isZero();
    assertThat(credit.grantCredit(0, 1)).isEqualTo(1);
    assertThat(credit.grantCredit(1, 1)).isZero();
  }
}
