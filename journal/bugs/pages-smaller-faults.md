# Four smaller faults of the pages

**Found by** a model that used the pages in a browser.

| Fault and cause | Fix | Test |
|---|---|---|
| Without a quorum, the owner's page printed the RPC error | It says what to do, and has the error as a tooltip. A refusal of the node stays visible | `TestBrowserShowsNoSafeFleetAfterNodesFailDuringALossOfQuorum` |
| A phone hid all region columns but two, so nodes were missing from the sum | The column "other" | `TestBrowserAccountsForEveryNodeOfARegionOnAPhone` |
| The search compared only the ID and the address | It also compares the owner | `TestBrowserExplainsTheFaultsOfNodesAndSegments/search` |
| A filter without a match showed an empty table | A message | The same |
