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

# boto3 presigns with the obsolete signature version 2 unless configured otherwise.
presigner = boto3.client("s3", config=botocore.config.Config(signature_version="s3v4"))
url = presigner.generate_presigned_url("get_object", {"Bucket": bucket.name, "Key": "first/small.txt"})
with urllib.request.urlopen(url) as response:
    if response.read() != pathlib.Path("source/small.txt").read_bytes():
        sys.exit("the presigned GET returned other bytes than source/small.txt")

bucket.object_versions.delete()
bucket.delete()
