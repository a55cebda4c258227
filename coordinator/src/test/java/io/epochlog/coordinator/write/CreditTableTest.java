package io.epochlog.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CreditTableTest {
  private final CreditTable credit = new CreditTable();
  private final CreditTable.Account first = new CreditTable.Account();
  private final CreditTable.Account second = new CreditTable.Account();

  @BeforeEach
  void addHolders() {
    credit.setHolders(List.of(first, second));
  }

  @Test
  void countsTheCreditOfAWriterOnlyWhileItIsAHolder() {
    credit.grantCredit(first, 1000);
    credit.setHolders(List.of(second));
    assertThat(credit.computeLimit(first, 600)).isZero();
    assertThat(credit.computeLimit(second, 600)).isEqualTo(600);
    credit.setHolders(List.of(first, second));
    assertThat(credit.computeLimit(second, 600)).isEqualTo(100);
  }

  @Test
  void dividesTheRoomEquallyAndRepeatsAGrantUnchanged() {
    assertThat(credit.grantCredit(first, 1000)).isEqualTo(500);
    assertThat(credit.grantCredit(first, 1000)).isEqualTo(500);
    assertThat(credit.grantCredit(second, 1000)).isEqualTo(500);
  }

  @Test
  void movesCreditOnlyAfterItsHolderConfirmsTheLowerLimit() {
    credit.grantCredit(first, 1000);
    credit.grantCredit(second, 1000);
    credit.recordStoredBytes(first, 500);

    assertThat(credit.grantCredit(first, 500)).isEqualTo(500);
    assertThat(credit.grantCredit(second, 500)).isEqualTo(250);
    assertThat(credit.grantCredit(first, 500)).isEqualTo(500);
    credit.confirmLimit(second, 250);
    assertThat(credit.grantCredit(first, 500)).isEqualTo(750);
  }

  @Test
  void lowersEachLimitOnlyToItsShareWhenTheRoomShrinks() {
    credit.grantCredit(first, 1000);
    credit.grantCredit(second, 1000);

    assertThat(credit.grantCredit(first, 400)).isEqualTo(200);
    assertThat(credit.grantCredit(second, 400)).isEqualTo(200);
  }

  @Test
  void dividesTheCreditOfAReplacedWriterAmongItsSuccessors() {
    credit.grantCredit(first, 900);
    credit.grantCredit(second, 900);
    CreditTable.Account left = new CreditTable.Account();
    CreditTable.Account right = new CreditTable.Account();
    credit.setHolders(List.of(first, left, right));

    assertThat(credit.grantCredit(left, 900)).isEqualTo(225);
    assertThat(credit.grantCredit(right, 900)).isEqualTo(225);
  }

  @Test
  void grantsNothingPastTheCapAndTheLastByteBelowIt() {
    assertThat(credit.grantCredit(first, -10)).isZero();
    assertThat(credit.grantCredit(first, 1)).isEqualTo(1);
    assertThat(credit.grantCredit(second, 1)).isZero();
  }
}
