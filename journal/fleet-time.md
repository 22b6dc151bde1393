# Where the time of the full fleet goes

## Questions for separate machines

1. Does `fleet run` work unattended across machines, and what do a packet and a byte cost on their network? Twelve machines answer that.
2. Where does the time of the full size go, before any change? One machine cannot hold 20,000 nodes with their own kernels and CPU time.
