# client-read-ahead: a download waited for its rate limit while it held memory

A model found it by reading, as a sibling of [record-2](record-2-rate-limited-account-blocks-other-uploads.md). Beside 40 downloads of
four accounts at `--rate 1`, another account's GET of 32 MiB took up to 2.0 s instead of 0.15 s. One such account had no effect.

**Cause.** The read-ahead looked up the next segment under the reader's mutex, so loaded windows were neither delivered nor evicted.

**Fix.** A refused lookup ends the read-ahead. The reader waits for the limit once it has delivered its windows. A window whose holders
are exhausted still keeps its memory while it reads its record again. Beside 40 such downloads of one or four accounts at `--rate 1`,
another account's GET took at most 0.4 s, so I left that.

**Test.** `TestDownloadWaitsForTheRateLimitWithoutMemory`. On separate processes the GET took up to 0.9 s, in one run.

**Cost.** Two refused calls for each window of a limited download.
