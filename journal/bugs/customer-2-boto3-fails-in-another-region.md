# customer-2: boto3 cannot download from a gateway of another region

**Found by** a model that tested the product. With the quick start's variables, `download_file` got a bare 400.

**Cause.** boto3 ignores `AWS_REGION`. The gateway names its region only in the body of the refusal, which a HEAD lacks.

**Fix.** Every refused signature has `x-amz-bucket-region`, and the quick start sets both variables.

**Test.** `TestRefusalOfAnotherRegionNamesTheRegionInAHeader`.
