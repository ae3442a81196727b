# The ledger example overwrote entries, mixed up payrolls, and stopped its sweep (part of KB197)

**Found by** a model tester: `clients/ledger-entries-overwritten` and `clients/ledger-old-hold-stops-sweep`. It found the payroll by reading.

| How it showed | Cause | Fix |
|---|---|---|
| Two customers' `order-1` of one time left a merchant with 400 and one entry of 200. | An id that is unique for one account named the entry of the other account too. | Every entry has the account and id of its idempotency key. A transfer to the same account is refused. |
| A second employer's `july` got `IDEMPOTENCY_MISMATCH`. | The escrow had only the payroll's id. | It has the employer too. |
| One hold of an order older than 30 days kept 16 of 21 due holds from their release. Nor could it be captured. | Both records expired 30 days after the order, and the sweep ended at its first exception. | A release has no expiry, a capture's counts from the due time, and the sweep continues after a failure. |

The report also proposed `ifAbsent` on each entry. That would turn a valid payment into a decline that reads as "insufficient funds", and shift the operation indexes.

**Cost.** Entry keys are longer by an account name.

**Test.** `checks/clients/LedgerChecks.java`, in the stage `ledger-example`. Both original scripts hold.
