# s3-9: slow uploads made a gateway exit

A model that tested the product found it. Their connections and spill files used all descriptors.

The cause, the fix and the test are those of [gateway-2](gateway-2-exit-at-accept-error.md).
