# suite-1: GetObjectAttributes omitted the number of parts

A model that tested the product found it. boto3 had no `TotalPartsCount`.

**Cause and fix.** versitygw's document lacks the field, so the gateway has its own.

**Test.** `TestGateway/*/AttributesDescribeOneVersion`.
