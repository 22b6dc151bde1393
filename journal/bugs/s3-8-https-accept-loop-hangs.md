# s3-8: the accept loop of an HTTPS gateway hung

A model that tested the product found it. One silent connection also blocked SIGTERM.

The cause, the fix and the test are those of [gateway-1](gateway-1-https-accept-loop-blocks.md).
