# known-16: two workers made four of five coordinators unfit

**Found by** a model that tested the product. Each worker was cut off from two other coordinators, and the fifth led every group.

**Cause.** Each coordinator limited only the complaints that it heard, and their union had no limit.

**Fix.** Each member gossips the complaint against itself. It yields only if fewer than a minority precede it, by the kind of caller and then
by name. Gateways come first, because their bad links fail customers' requests. The others report `broken_link` and keep leading, so a
worker may be unable to reach their shards.

**Test.** `TestCallerLinksDemoteOnlyAMinority`.

**Overload.** In one run, five coordinators shared one core for 90 s, with 150 simulated nodes, and served 2,800 of 16,000 offered operations
a second. Three became unfit by their own measurements, each once for about 24 s, and at most two at a time. One of these was the
[apply latency](lead-slow-state-reads-keep-leadership.md).
The overload of 20,000 nodes in [the fleet run](../fleet-scale.md) was not repeated.
