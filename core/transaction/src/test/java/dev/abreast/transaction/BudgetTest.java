package dev.abreast.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class BudgetTest {
  private final Budget budget = new Budget(1000);

  @Test
  void workThatOverrunsItsAllowanceIsPaidInFull() {
    assertThat(budget.fitsIn(10, () -> budget.charge(600))).isFalse();
    assertThat(budget.spent()).isEqualTo(600);
    assertThatThrownBy(() -> budget.fitsIn(10, () -> budget.charge(600)))
        .isInstanceOf(Budget.Exhausted.class);
  }
}
