# The coordinator at 90 million segments

The question was what breaks only at the real size. docs/sizing.md has the results and the method. This entry has the
bottlenecks, what each fix gained by itself, and what is still open.

Two environments were used. The **shared machine** has 32 cores and ran at a load average of 60 to 500, so identical runs
differed up to threefold, and its latencies say nothing. The **cluster** had 40 virtual machines for 21 minutes.

## Design of the benchmark

- 90 million commits at 4,000 a second take 6 hours, so each coordinator generates dumps of its shards and restores them:
  22.5 million objects in 145 to 277 s. Every record is a function of its index. Replicas therefore agree without copying,
  a client can verify any answer, and the number of injured segments is known without the checker's code.
- Records name nodes by alias, and aliases follow the order of joining. Registering nodes offline would have avoided that,
  but would not test joins. Nodes join region by region instead, and a wrong alias is an error.
- A listener per node would double the descriptors. 64 listeners each present the certificate of the node that is joining.

## Bottlenecks and fixes

| Bottleneck | How it showed | Fix | Gain by itself |
|---|---|---|---|
| Bloom filters were filled in row order, so each bit missed the cache and the TLB | On the cluster, about 4 of 48 passes finished in 8 minutes: some 800 ns a piece, or 80 minutes a cycle | Partition the pieces of 65,536 rows by node; hash a segment once. The bits are identical | 1 million segments, alternating: 73, 65, 64 s to 6.1, 5.8, 5.4 s (70 ns a piece). A whole cycle of 2 million segments under traffic: 123 to 18 s (one run each) |
| `admin at-risk` read one random block per object once a shard had any injury | 2 million objects did not finish in 45 s | One scan builds a sorted index, which the pages share | 8.9 s (one run). Its 632,000 objects equal the generator's count |
| Each epoch copied a pointer per node, in the control state and in every shard | 8% of allocated bytes during joins | Tables share pages of 256 nodes | One change among 100,000 nodes: 2.8, 4.3, 4.0 ms to 15, 26, 31 µs |
| Without cgo every block read is an allocation, and each collection marks thousands of connections | Two thirds of allocated bytes; the collector cost nearly as much as the scan | Let the heap grow by 3 GiB between collections | 6 coordinators, on, off, on: 0.73, 0.59, 0.74 million rows per CPU-second. Off and on again: p99 40 and 33 ms, 19.3 and 18.3 cores. It costs 2 to 3 GiB |
| 80 locked map lookups per request for node keys | 9% of a coordinator's CPU, twice the MACs themselves | Gather keys from an array by alias, without locks | 0.9% in the later profile. Begin, alternating: 287, 136, 158 µs to 57, 87, 150 µs |
| Audit samples were a million pointers per shard | A third of the scan's time, and work for every collection | Flat arrays | 209, 329, 265 ns a row to 208, 244, 205: within the noise. The effect on collections was not isolated |
| A 5 TiB completion decodes 81,920 records in one entry | Benchmark on Pebble | Count slots with dense facts | 342, 411, 333 ms to 261, 241, 246 ms, with a warm cache |
| Every heartbeat built the status of all groups under the Raft mutex | 21% of allocated bytes in one profile | Cache the addresses for 250 ms | Not measured by itself |
| A 32 KiB read buffer per node connection | 188 of 558 MB of the heap | 1 KiB | 31 KiB per connection, by calculation |
| The last nodes of an outage could be under 1% of the fleet, and then waited for the periodic scan | By reading the schedule: detection spreads over 6 s | For half an offline timeout after a large change, any change causes a scan | Removes a wait of up to one period, about 5 minutes at 90 million; covered by a test, not timed |

`admin nodes` took 0.4 s for 20,000 nodes and `admin status` 0.15 s, so neither was changed.

On the shared machine, the whole command with 2 million segments at 4,000 + 12,000 a second had no error and a p99 of 2.4 s,
a write stall of 5.5 s, and 0.44 million rows per CPU-second. At a quarter of that rate the stall was 1.1 s.

## Wrong guesses and failed measurements

- I expected the MACs to dominate a request and planned to cache HMAC midstates. They are 4% of a coordinator's CPU.
- My first profile came from a build with cgo, where Pebble's blocks are outside the Go heap. It hid the collector's cost.
- The comparison with the build before all fixes failed on the cluster: two coordinators were restarted before the killed
  process had released its port. So there is no end-to-end figure for the fixes together.
- One run of 6 coordinators at 6,000 + 18,000 had a p99 of 3.9 s. The benchmark was counting injured segments on a
  coordinator's machine. The repetition gave 147 ms.
- The first run with the larger heap had a worse p99 (66 ms) than a later run without it (40 ms), and the third had 33 ms.
  The latency gain is therefore not established; the scan gain is.

## Open

- **p99 is 33 to 37 ms, not 20**, and 12 coordinators saturate near 50,000 operations a second with half of their cores idle.
  The profile at peak is flat: system calls 21%, futex 9%, point reads 23% (half of them in apply, which looks up the new key
  and its ticket on every replica), MACs 4%. The network's 3 ms round trips take 9 ms of an upload. I did not find what
  serializes at saturation. Candidates are the slowest machine, its single-threaded tunnel and the mutex of the Raft host.
  Next: take a mutex profile and an execution trace there, then try fewer, larger Raft messages, and filters for the lowest level.
- **Scans reach 0.64 to 0.76 million rows per CPU-second**, against a target of 2 million. This counts the whole process,
  with page faults, the collector and sampling in every scan. Pebble's iterators cannot reuse block buffers without cgo.
- **Three coordinators after a catch-up** stayed slow (p99 7 s, then 0.65 s, against 115 to 156 ms before). The cause is
  unknown. Nodes do not return to a restarted coordinator, so the other two kept 10,000 connections each.
- **The largest completion** still delays its shard by at least 0.25 s. Removing that needs a replicated bound on the health
  lost since a check outside the log, which is a format change.
- **A whole garbage collection cycle** at 90 million segments has not been repeated with the new filter builder. At 70 ns a
  piece it would take 7 minutes. The simulated nodes fetch filters 16 at a time per process, which is gentler than a real fleet.
