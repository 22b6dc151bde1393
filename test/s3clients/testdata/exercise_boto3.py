"""Copies ./source to ./restored through the bucket in argv[1], then deletes the bucket."""

import pathlib
import sys
import urllib.request

import boto3
import botocore.config

bucket = boto3.resource("s3").create_bucket(Bucket=sys.argv[1])
for path in pathlib.Path("source").rglob("*"):
    if path.is_file():
        name = path.relative_to("source").as_posix()
        bucket.upload_file(str(path), f"first/{name}")
        bucket.copy({"Bucket": bucket.name, "Key": f"first/{name}"}, f"second/{name}")

for summary in bucket.objects.filter(Prefix="second/").page_size(2):
    path = pathlib.Path("restored", summary.key.removeprefix("second/"))
    path.parent.mkdir(parents=True, exist_ok=True)
    bucket.download_file(summary.key, str(path))

# By default boto3 presigns with signature version 2.
for signature_version in (None, "s3v4"):
    presigner = boto3.client("s3", config=botocore.config.Config(signature_version=signature_version))
    location = {"Bucket": bucket.name, "Key": f"presigned/{signature_version} +\u00e9~"}
    content = pathlib.Path("source/small.txt").read_bytes()
    url = presigner.generate_presigned_url("put_object", {**location, "ContentType": "text/csv", "Metadata": {"owner": "a b"}})
    headers = {"Content-Type": "text/csv", "x-amz-meta-owner": "a b"}
    urllib.request.urlopen(urllib.request.Request(url, content, headers, method="PUT")).close()

    disposition = 'attachment; filename="a b.csv"'
    url = presigner.generate_presigned_url("get_object", {**location, "ResponseContentDisposition": disposition})
    with urllib.request.urlopen(url) as response:
        actual = (response.read(), *(response.headers[name] for name in (*headers, "Content-Disposition")))
    expected = (content, *headers.values(), disposition)
    if actual != expected:
        sys.exit(f"the presigned GET with signature_version={signature_version} returned {actual}, expected {expected}")

bucket.object_versions.delete()
bucket.delete()
