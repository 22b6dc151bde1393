# handbook-7: an upgrade step failed in a cluster of two coordinators

**Found by** a model that followed CHANGELOG.md. `set-replicas 3` needs three coordinators.

**Fix.** The step says to add them first. It has no cost and no test.
