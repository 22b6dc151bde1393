# production-5: no critical alert fired when no coordinator was scraped

A model that tested the product found it. `ShardReportMissing` cleared when the last coordinator went down.

**Cause.** The rule compared with a metric that only coordinators export, and a comparison with NaN is false. `SegmentsAtRisk`
depended on the control leader in the same way.

**Fix.** The expected shard count is at least 1, and the threshold is the last one of a day. `GroupWithoutLeader` stays inactive
without a sample, since its condition is then unknown.

**Tests.** Two cases in `deploy/prometheus/rules_test.yml`.

**Cost.** Operators must reload `rules.yml`.
