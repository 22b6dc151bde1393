# fleet-3: a reboot of 5 of 84 vetted nodes made repair move data to unvetted ones

**Found by** a model that tested the first fix of [core-3](core-3-repair-moves-data-to-unvetted-nodes.md). Below 80 healthy vetted nodes the region cap fell, repair
left 20 vetted pieces, and 20 of 20 objects depended on the new nodes. That file has the fix and the test.
