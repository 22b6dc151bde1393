# Erasure coding kernel

**Decision.** Lagrange interpolation serves encoding, decoding and repair. It runs on this project's GFNI and AVX2 kernels, and on the
library's elsewhere.

## Problem

Every repaired segment and nearly every download has its own erasure pattern. klauspost/reedsolomon
handles a new pattern by inverting a 29x29 matrix, caches the inverses without a bound, and reaches its
GFNI kernels at this shape only on the path that starts goroutines.

## Options

All compute the same code; a test checks the result against the library's encoder. One core of an AMD
EPYC, single runs (`go test ./internal/coding/erasure -bench . -cpu 1`).

| Shares x outputs | Lagrange coefficients | Library, one row at a time (`GalMulSliceXor`) | Own GFNI kernel, 8 rows at a time |
|---|---|---|---|
| 1,088 B x 19 (a download) | 3.5 µs | 34 µs | 5.4 µs |
| 1,088 B x 51 (an upload) | 8.0 µs (once per process) | 93 µs | 12 µs |
| 4,096 B x 51 | | 291 µs | 47 µs (130 GB/s of multiply-adds) |

Rejected by reading the code, not by measuring: one library encoder per pattern through
`WithCustomMatrix`, because the constructor allocates a slice per row.

## Decision

One operation, Lagrange interpolation, serves encoding, decoding, repair and the audit's consistency
check. It uses a 60-line assembly kernel on processors with AVX-512 and GFNI, another with AVX2, and the library's
single-row kernels elsewhere (`-tags purego` forces them). Coding is now under a tenth of the cost of
an upload's encoding; SHA-256 is most of the rest.

## Without GFNI

On an EPYC without GFNI, the library's single-row kernels took 32% of a repair worker's CPU. They load and store an output once for
each of the 29 inputs. The AVX2 kernel keeps 4 rows of 64 bytes in registers. For 4,096 B x 51 it takes 77 µs against 121 µs, and GFNI
29 µs (one run on a shared, newer EPYC, `GODEBUG=cpu.avx512f=off`). On the first machine, coding fell to 21% of the worker's CPU.

## Products in the subfield

That kernel needs 4.75 vector operations for each product: two shuffles, two XORs, and a quarter of the splitting of its input into nibbles. A shuffle maps 4 bits to 8, but GF(2^8) is a quadratic
extension of GF(16). Karatsuba's identity turns a product into three products of 4 bits, and one shuffle has room for those of two rows. That is 3 operations, plus 10 to convert each input and 9.5 for each
output. The code and its bytes are unchanged.

| 4 KiB on a loaded Xeon, best of 12 | Operations for 32 columns, before and after | µs, before and after |
|---|---|---|
| 4 rows | 551, 676 | 9.1, 12.6 |
| 8 rows | 1,102, 1,062 | 18.3, 18.8 |
| 12 rows | 1,653, 1,448 | 27.3, 26.3 |
| 26 rows (a repair) | 3,857, 2,992 | 64.9, **52.7** |
| 51 rows (an upload) | 7,163, 5,308 | 117, **94** |

So the first kernel stays for up to 8 rows, and for a last block of 64 bytes. The new one reads each input once, and prefetches. On cold memory, a rebuild with its hashing fell from 0.90 to 0.80
CPU-seconds per GB (medians of six alternating runs). On an EPYC without GFNI, together with fuller batches of hashes, it [gained](worker-throughput.md#the-floor-on-that-machine) 14% on one thread, but only 4% with all threads busy.

- **A first version gained little at 26 rows.** Its pooled workspace had pointers, so the allocator prepended a header of 8 bytes, and every second vector crossed a cache line.
- **Prefetching in the GFNI kernel** changed nothing, at distances of 256 and 4,096 bytes: 0.48 before, and 0.46 after within a spread of 0.08.
- **Not built:** bit planes with tables of XOR sums. They need 2 operations for a product, but a load for each, and 9 to transpose each input and output.

## Error location

Berlekamp-Massey runs on one inconsistent byte column, the located shares are removed, and the rest are
checked again by interpolation. Locating 25 wrong 256-byte shares of 80 takes 43 µs if they are wrong in
a common column, and 340 µs in the worst case, where each is wrong in a different single byte.
