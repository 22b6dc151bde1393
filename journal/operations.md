# Dashboard, metrics and deployment

**Decision.** The dashboard is rendered on the server from one poller, and each leader exports the metrics of its own groups.
[Operator safety](operator-safety.md) supersedes the full reload without script, and the estimate of the time to safe.

All figures are from a shared 32-core machine with a load average between 30 and 500.

## Dashboard

The page must stay usable with 20,000 nodes while the cluster is degraded, and must not add load during a storm.

- **Server-rendered HTML and SVG, without script.** The content security policy can then forbid scripts entirely, and CI
  needs no second toolchain. The cost is a full reload every 2 s.
- **One poller instead of a query per request.** A status query takes 15 s when a group has no leader, so pages would hang
  when they matter most. `admin status` also rescans every small shard whose scan is older than 1 s, at up to a tenth of
  a core per shard; the poller accepts the last scan and shows its age.
- **The node list omits piece counts,** which need a per-node array from every shard. Rendering with 20,000 nodes took 3 ms
  (overview), 39 ms (first page of the list) and 12 ms (search).
- **Time to safe** is queued bytes over the rate of the last 15 s. In a storm with 2,000 nodes, 17,257 injured segments and a
  cap of 8 MB/s, it showed 104 s when about 104 s remained. Ten seconds into the storm it showed 220 s for a true 145 s,
  because the window still included the calm period. At the end it showed "1 s, 0 B", because queued bytes exclude leased
  segments; that state now reads "Finishing".

## Metrics without double counting

1. Every coordinator exports the cluster's totals. Any `sum` is wrong, and each scrape calls every shard.
2. The control leader exports the totals. One shard without a leader removes every segment metric, or makes them too low.
3. **Chosen:** each leader exports its own groups at scrape time, with a `shard` label. The rules take the maximum by
   shard, and `ShardReportMissing` covers an absent shard.

Options 1 and 2 were not built. A customer above its rate limit receives status 503, which would have paged the operator,
so the gateway counts those requests separately.

## Following the guide

The shell blocks of `docs/deployment.md` were run unchanged from the release archive on 89 network namespaces behind a
router, one subnet each, with substitutes for `ssh`, `scp` and `systemctl`. Forty IPv6 nodes served an HTTPS upload with no
setting changed. That run, the upgrade test and a review found three defects:

- 80 online nodes with one source subnet refused every upload, and `admin status` showed no alert. The wrong guess was that
  the advertised address determines the subnet; the source address does. The alert and its metric now count subnets.
- `nimbara-node configure`, run as root, replaced `node.toml` with a file that the service user could not read.
  `atomicfile.Write` now keeps the owner.
- A generated gateway file served plain HTTP on every interface. It now uses loopback unless it has a certificate.

Three rolling upgrades under 75 requests a second had no failed request. The slowest request took 1.0, 4.0 and 6.3 s, with
medians of 0.2 to 0.5 s where measured, so these figures mostly show the machine's load. In the slowest run one graceful stop
took 4.8 s, close to the 5 s drain timeout; the cause was not isolated.
