# Piece format and hash

**Decision.** Shares have 4 KiB, and every hash is SHA-256.
[Hashing 16 shares at a time](data-path-speed.md#hashing-16-shares-at-a-time) came later, without a change of the format.

## Problem

The share size and the hash are in every stored piece and every segment root, so they cannot change
later. Hashing is the largest CPU cost of coding, and the two workloads pull in different directions:
repair of 29 KiB segments hashes 1,088-byte shares, and large transfers hash full shares.

## Measurements

One core of an AMD EPYC with SHA-NI and AVX-512, Go 1.26, a shared machine (load average 18 of 32
cores), single runs of 150 ms. SHA-256 includes an 8-byte prefix.

| Input | crypto/sha256 | zeebo/blake3 0.3.0 | lukechampine/blake3 1.5.3 |
|---|---|---|---|
| 66 B (tree node) | 146 ns | 227 ns | 293 ns |
| 1,088 B | 849 ns | 2,261 ns | 2,128 ns |
| 4 KiB | 2,862 ns (1.43 GB/s) | 2,672 ns | 2,148 ns |
| 16 KiB | 11,115 ns | 4,953 ns | 2,556 ns (6.4 GB/s) |

Calculated from these figures:

| | 4 KiB + SHA-256 | 16 KiB + BLAKE3 |
|---|---|---|
| Leaf hashes to repair a 29 KiB segment (29 read, 32 rebuilt, 32 checked by nodes) | 79 µs | 198 µs |
| Leaf hashes of a 29 KiB upload (client and nodes) | 136 µs | 340 µs |
| Leaf hashes per GiB of a large upload (client and nodes) | 4.1 CPU-s | 0.9 CPU-s |
| Leaf hashes per GiB of a large download | 0.75 CPU-s | 0.17 CPU-s |
| Smallest range read of a large object | 116 KiB | 464 KiB |
| Bytes of an 80-node stripe audit | 320 KiB | 1,280 KiB |

## Decision

4 KiB and SHA-256. BLAKE3 is faster only when it has 16 chunks to hash in parallel, and is 2.5 times
slower on the small segments that set the repair rate. It would also make audits and small range reads
four times as large, and add a dependency to the storage node. The price is 3.2 CPU-seconds per GiB of
large uploads, out of a target of 12. Multi-buffer SHA-256 could recover part of it without a format
change, because the 80 shares of a stripe are independent and have equal length. That was not tried.

## Smaller decisions

- **Fixed 224-byte paths.** The segment tree is padded to 128 leaves, so a path always has 7 hashes and
  wire and disk formats need no length. An unbalanced tree would save 64 bytes on 16 of the 80 pieces.
  Verifiers reject a non-zero padding hash.
- **The piece root binds length and share size**, so a proof never verifies under another geometry.
- **Repair needs paths, not only data.** A rebuilt piece is useless without its path. The first idea
  was to rebuild and hash all 51 absent pieces. The inputs' own paths already contain most of the
  segment tree, so the rebuilder computes only the maximal subtrees that contain a requested piece and
  no input, and checks each against the hash that a neighbor's path gave for it.
- **Deterministic key wrapping.** The nonce is 96 bits of the segment ID, which is never reused. That
  saves 12 bytes per record and avoids the limit of 2^32 random nonces per key.

## Result

`go test ./internal/coding/segment -bench . -cpu 1`, nearly idle machine, single runs:

| | 29 KiB | 64 MiB (1 or 2 iterations, with page faults) |
|---|---|---|
| Encode | 145 µs | 346 ms |
| Verify 29 pieces and decode | 99 µs | 132 ms |
| Verify 29 pieces and rebuild 32 | 122 µs | 173 ms |
