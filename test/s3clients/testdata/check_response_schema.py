"""Compares a response of each supported call with botocore's model of S3. Creates the bucket in argv[1]."""

import datetime
import re
import sys
from collections.abc import Iterator
from typing import Any
from xml.etree import ElementTree

import boto3

NAMESPACE = "{http://s3.amazonaws.com/doc/2006-03-01/}"
# The model names a root element only where that is also a request's.
ROOT_NAMES = {
    "CompleteMultipartUpload": "CompleteMultipartUploadResult",
    "CreateMultipartUpload": "InitiateMultipartUploadResult",
    "DeleteObjects": "DeleteResult",
    "GetBucketAcl": "AccessControlPolicy",
    "GetBucketCors": "CORSConfiguration",
    "GetBucketLifecycleConfiguration": "LifecycleConfiguration",
    "GetBucketLocation": "LocationConstraint",
    "GetBucketTagging": "Tagging",
    "GetBucketVersioning": "VersioningConfiguration",
    "GetObjectAcl": "AccessControlPolicy",
    "GetObjectAttributes": "GetObjectAttributesResponse",
    "GetObjectTagging": "Tagging",
    "ListBuckets": "ListAllMyBucketsResult",
    "ListMultipartUploads": "ListMultipartUploadsResult",
    "ListObjectVersions": "ListVersionsResult",
    "ListObjects": "ListBucketResult",
    "ListObjectsV2": "ListBucketResult",
    "ListParts": "ListPartsResult",
    "UploadPartCopy": "CopyPartResult",
}
TEXT_PATTERNS = {
    "boolean": "true|false",
    "integer": r"\d+",
    "long": r"\d+",
    "string": "(?s:.*)",
    "timestamp": r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d{3})?Z",
}


def find_violations(element: ElementTree.Element, shape: Any, parent_path: str) -> Iterator[str]:
    path = parent_path + "/" + element.tag.removeprefix(NAMESPACE)
    text = element.text or ""
    if not element.tag.startswith(NAMESPACE):
        yield f"{path} is outside the namespace of S3"
    if shape.type_name == "structure":
        yield from find_member_violations(element, shape, path)
    elif shape.type_name == "list":
        for child in element:
            if child.tag != NAMESPACE + shape.member.serialization["name"]:
                yield f"{path} has the element {child.tag}, expected {shape.member.serialization['name']}"
            yield from find_violations(child, shape.member, path)
    elif len(element) or not re.fullmatch(TEXT_PATTERNS[shape.type_name], text):
        yield f"{path} is {text!r}, expected a {shape.type_name}"
    elif getattr(shape, "enum", None) and text not in shape.enum:
        yield f"{path} is {text!r}, expected one of {shape.enum}"


def find_member_violations(element: ElementTree.Element, shape: Any, path: str) -> Iterator[str]:
    members = {
        member.serialization.get("name", name): member
        for name, member in shape.members.items()
        if "location" not in member.serialization
    }
    child_names = [child.tag.removeprefix(NAMESPACE) for child in element]
    for name, child in zip(child_names, element, strict=True):
        if name not in members:
            yield f"{path} has the unknown element {name}"
        elif members[name].serialization.get("flattened"):
            yield from find_violations(child, members[name].member, path)
        elif child_names.count(name) > 1:
            yield f"{path} repeats the element {name}"
        else:
            yield from find_violations(child, members[name], path)
    for name in shape.required_members:
        serialization = shape.members[name].serialization
        if not serialization.get("xmlAttribute") and serialization.get("name", name) not in child_names:
            yield f"{path} lacks the required element {name}"


def check_response(http_response: Any, model: Any, **_: Any) -> None:
    if model.has_streaming_output or http_response.status_code != 200 or not http_response.content:
        return
    shape = model.output_shape
    payload_name = shape.serialization.get("payload")
    if payload_name:
        shape = shape.members[payload_name]
    root = ElementTree.fromstring(http_response.content)
    expected_tag = NAMESPACE + ROOT_NAMES.get(model.name, shape.serialization.get("name", payload_name))
    if root.tag != expected_tag:
        violations.add(f"the root of {model.name} is {root.tag}, expected {expected_tag}")
    violations.update(find_violations(root, shape, model.name))


violations: set[str] = set()
s3 = boto3.client("s3")
s3.meta.events.register("after-call.s3", check_response)
bucket = {"Bucket": sys.argv[1]}
tagging = {"TagSet": [{"Key": "name", "Value": ""}]}
date = datetime.datetime(2100, 1, 1, tzinfo=datetime.UTC)
s3.create_bucket(**bucket, ObjectLockEnabledForBucket=True, ObjectOwnership="BucketOwnerEnforced")
s3.put_bucket_tagging(**bucket, Tagging=tagging)
s3.put_bucket_cors(**bucket, CORSConfiguration={"CORSRules": [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]})
rules = [
    {"Status": "Enabled", "Filter": {"Prefix": "a"}, "Expiration": {"Date": date}},
    {"Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 30}},
]
s3.put_bucket_lifecycle_configuration(**bucket, LifecycleConfiguration={"Rules": rules})
object_lock = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}}
s3.put_object_lock_configuration(**bucket, ObjectLockConfiguration=object_lock)

source = {**bucket, "Key": "directory/source"}
locked_version_id = s3.put_object(**source, Body=b"content", Tagging="name=", ObjectLockLegalHoldStatus="ON")["VersionId"]
for key, checksum in (("plain", {}), ("with-checksum", {"ChecksumAlgorithm": "CRC32"})):
    target = {**bucket, "Key": key}
    upload = {**target, "UploadId": s3.create_multipart_upload(**target, **checksum)["UploadId"]}
    part = s3.upload_part_copy(**upload, PartNumber=1, CopySource=source)["CopyPartResult"]
    del part["LastModified"]
    s3.list_parts(**upload)
    s3.list_multipart_uploads(**bucket)
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, **part}]})
    s3.get_object_attributes(**target, ObjectAttributes=["ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"])
    s3.copy_object(**bucket, Key=key + "-copy", CopySource=target)
s3.delete_objects(**bucket, Delete={"Objects": [{"Key": "plain"}, {"Key": source["Key"], "VersionId": locked_version_id}]})

s3.list_buckets()
for list_page in (s3.list_objects, s3.list_objects_v2, s3.list_object_versions):
    list_page(**bucket, Delimiter="/")
    list_page(**bucket, MaxKeys=1)
for name in ("acl", "cors", "encryption", "lifecycle_configuration", "location", "ownership_controls", "policy_status", "tagging", "versioning"):
    getattr(s3, "get_bucket_" + name)(**bucket)
s3.get_public_access_block(**bucket)
s3.get_object_lock_configuration(**bucket)
for name in ("acl", "legal_hold", "retention", "tagging"):
    getattr(s3, "get_object_" + name)(**source)

sys.exit("\n".join(sorted(violations)) or None)
