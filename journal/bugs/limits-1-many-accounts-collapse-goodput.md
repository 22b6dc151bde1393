# limits-1: under an overload by many accounts, commits waited for seconds and listings failed

**Found by** a model that tested the product (K30). When 60,000 accounts offered four times their capacity, three coordinators completed 28% of it.

| Cause | Fix |
|---|---|
| The gate predicted a timeout from the account's own waiting requests, and most accounts had none. So each excess request waited 3 s as a goroutine | The prediction counts the other waiting accounts |
| A commit preceded only the requests of its own account, and waited up to its apply deadline | It also precedes those of the accounts that hold as many permits |
| Other calls have the longest timeout, and kept the queue too long for 99% of the listings | While the gate predicts, every request has a random rank |

With 24,000 operations a second offered to three coordinators of one core, a commit took 2.58 s before and 0.15 s after. They completed 5,300 and 4,500 a second,
in one run each on a machine whose load also limited the generators. In virtual time, at four times the capacity, the refusals after a wait fell from 75% of the requests to under 5%.

On separate hosts with a capacity of about 9,000, they completed 9,050 of 18,000, and 8,370 of 27,000 instead of 1,860. The generators fell behind in that last run.

**Open.** One account's listings from 4,000 goroutines of Go clients completed 16 to 82% of the capacity, and 14 to 51% with versions, on a loaded machine. Coordinators finish calls that another one refuses.
Never refusing a listing's refills was tried, and gained nothing in two pairs of runs.

**Cost.** Within 1 s of a refusal, a request can be refused that would have waited for two thirds of the timeout.

**Tests.** `TestOverloadByManyAccountsIsRefusedEarlyAndEvenly`. `TestGatesKeepTheGoodputAtTenTimesTheirCapacity` is the expected failure of the open part: 12 gates complete 58% in virtual time.
