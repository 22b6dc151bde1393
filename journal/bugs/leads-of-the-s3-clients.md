# Four small defects of the gateway and the Go client

**Found by** a model that tested the product with other clients. Each test failed without its fix.

| Symptom | Cause and fix | Test |
|---|---|---|
| `%#v` of `Credentials`, and `%+v` of a `*Client`, printed the secret key | They lacked `GoString` and `String` | `TestFormattingRevealsNoSecretKey` |
| s3fs took a refused exclusive creation for an invalid argument | The 412 of a write lacked `Condition`. It names the header if there is only one | `TestFailedWriteConditionIsNamed` |
| `s3cmd expire --expiry-date 2040-01-01` got `MalformedXML` | A date needed a time. A day alone is its midnight in UTC | `TestLifecycleDateMayOmitItsTime` |
| The access log had `NoSuchKey` for a deletion that the response reported as done | The line had the error before its conversion | `TestDeletionLineHasTheErrorOfTheResponse` |

**Unchanged.** A rule with neither `Filter` nor `Prefix` stays refused, although minio-go sends that for a whole bucket: a dropped filter would expire every object.
