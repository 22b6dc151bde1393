# operations-8: the access log has unescaped control characters

**Found by** a model that tested the product. Keys with DEL, U+0085 and U+009B appeared unescaped in the JSON log, and DEL in the text log.

**Cause.** The handlers of `slog` take them for printable.

**Fix.** Every log and every `--json` output passes a writer that escapes them. It searches each record for two bytes.

**Test.** `TestOutputEscapesEveryControlCharacter`.
