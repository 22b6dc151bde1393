# The same operations through S3, the Go client and the CLI

**Decision.** `nimbara rm -r` deletes 16,000 objects together, instead of each page of 1,000. The start of a CLI process is left as it is.

`nimbara-lab breadth --sizes 700B,77KiB,3000KiB,130MiB --keys 24000 --dir /dev/shm` ran with 128 shards, on loopback and 2 cores of a loaded machine.
Cells are the medians of three alternating runs in ms, for ad2f78fe and then 44c2fd4f. Runs of one commit differ by up to a half, so only larger differences count.

| Operation | S3 | Go client | CLI |
|---|---|---|---|
| Upload 700 bytes | 14.6, 9.4 | 7.6, 6.1 | 98, 97 |
| Upload 77 KiB | 11.3, 7.7 | 6.9, 7.6 | 126, 119 |
| Upload 3,000 KiB | 73, 65 | 27, 26 | 138, 152 |
| Upload 130 MiB | 1,580, 1,324 | 1,066, 984 | 1,424, 1,339 |
| Download 700 bytes | 4.4, 3.2 | 2.6, 2.5 | 61, 57 |
| Download 77 KiB | 4.9, 3.3 | 3.0, 2.9 | 65, 83 |
| Download 3,000 KiB | 20, 20 | 13.0, 11.2 | 110, 73 |
| Download 130 MiB | 533, 433 | 492, 461 | 653, 660 |
| Range of 4 KiB | 6.7, 4.3 | 5.6, 4.6 | 68, 75 |
| Range of 1 MiB | 8.7, 7.3 | 6.8, 6.1 | 69, 71 |
| List 24,000 keys | 874, 476 | 536, 170 | 578, 218 |
| The same with a delimiter | 220, 11.9 | 230, 9.4 | 321, 113 |
| List and delete 8,000 keys | 691, 886 | 337, 188 | 711, 560 |

Listings are faster than at the release. Where a median is slower, the runs of the two commits overlap. Three gaps between the interfaces remained.

**The S3 upload of 3,000 KiB was a wrong lead.** It took 2.5 times as long as the Go client's, and I suspected `Expect: 100-continue`. But S3 runs first, on nodes that have just started.
With `--interfaces client,cli,s3` it took 33 ms, and the Go client 47.

**A CLI command takes 50 ms more than the Go client's call.** `nimbara --help` takes 25 of them, for a program of 67 MB in which no package initializes for more than 3 ms.
The rest is the connections to the coordinators and nodes. Only a separate program for customers would shorten the start, which was not built: it is paid once for each command, and is less than one round trip to a node.

**Deleting a prefix is the gap that grows with the work.** A deletion is one replicated command for each shard that it touches, so a page of 1,000 keys makes 128 commands of 8 keys.
`breadth --nodes 80 --keys 64000 --interfaces cli` ran three times with each batch size, in turn:

| Objects deleted together | Seconds | Coordinators' CPU-seconds |
|---|---|---|
| 1,000 | 3.07, 3.55, 2.95 | 4.2, 5.1, 4.3 |
| 4,000 | 1.94, 1.86, 2.11 | 2.7, 2.9, 3.0 |
| 16,000 | 1.69, 1.82, 2.48 | 2.6, 2.6, 2.2 |
| 64,000 | 1.53, 1.56, 1.75 | 2.3, 2.4, 2.4 |

16,000 has most of the gain, with a quarter of the memory of 64,000. Its cost is that the first deletion waits for 16 pages. S3 limits a request to 1,000 keys, so the gateway keeps the gap unless its client sends several requests at once.
