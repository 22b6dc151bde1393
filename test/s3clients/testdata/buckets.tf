terraform {
  required_providers {
    aws = { source = "registry.terraform.io/hashicorp/aws" }
  }
}

provider "aws" {
  s3_use_path_style           = true
  skip_credentials_validation = true
  skip_metadata_api_check     = true
  skip_requesting_account_id  = true
  max_retries                 = 1
}

resource "aws_s3_bucket" "managed" {
  bucket              = "managed"
  object_lock_enabled = true
  force_destroy       = true
  tags                = { team = "storage" }
}

resource "aws_s3_bucket" "versioned" {
  bucket = "versioned"
}

resource "aws_s3_bucket_versioning" "versioned" {
  bucket = aws_s3_bucket.versioned.id
  versioning_configuration { status = "Enabled" }
}

resource "aws_s3_bucket_object_lock_configuration" "managed" {
  bucket = aws_s3_bucket.managed.id
  rule {
    default_retention {
      mode = "GOVERNANCE"
      days = 1
    }
  }
}

resource "aws_s3_bucket_lifecycle_configuration" "managed" {
  bucket = aws_s3_bucket.managed.id
  rule {
    id     = "logs"
    status = "Enabled"
    filter {
      and {
        prefix                   = "logs/"
        tags                     = { class = "temporary", owner = "build" }
        object_size_greater_than = 100
      }
    }
    expiration { days = 7 }
  }
  rule {
    id     = "tagged"
    status = "Disabled"
    filter {
      and {
        prefix = "cache/"
        tags   = { class = "temporary" }
      }
    }
    expiration { date = "2100-01-01T00:00:00Z" }
  }
  rule {
    id     = "versions"
    status = "Enabled"
    filter {}
    expiration { expired_object_delete_marker = true }
    noncurrent_version_expiration {
      noncurrent_days           = 30
      newer_noncurrent_versions = 2
    }
    abort_incomplete_multipart_upload { days_after_initiation = 1 }
  }
}

resource "aws_s3_bucket_cors_configuration" "managed" {
  bucket = aws_s3_bucket.managed.id
  cors_rule {
    allowed_origins = ["https://*.example.com"]
    allowed_methods = ["GET", "PUT"]
    max_age_seconds = 60
  }
}

resource "aws_s3_bucket_public_access_block" "managed" {
  bucket                  = aws_s3_bucket.managed.id
  block_public_acls       = true
  block_public_policy     = true
  ignore_public_acls      = true
  restrict_public_buckets = true
}

resource "aws_s3_bucket_server_side_encryption_configuration" "managed" {
  bucket = aws_s3_bucket.managed.id
  rule {
    apply_server_side_encryption_by_default { sse_algorithm = "AES256" }
  }
}

resource "aws_s3_bucket_ownership_controls" "managed" {
  bucket = aws_s3_bucket.managed.id
  rule { object_ownership = "BucketOwnerEnforced" }
}

resource "aws_s3_bucket_acl" "versioned" {
  bucket = aws_s3_bucket.versioned.id
  acl    = "private"
}

resource "aws_s3_object" "locked" {
  bucket                        = aws_s3_bucket.managed.id
  key                           = "locked"
  content                       = "content"
  object_lock_mode              = "GOVERNANCE"
  object_lock_retain_until_date = "2100-01-01T00:00:00Z"
  object_lock_legal_hold_status = "ON"
  force_destroy                 = true
}
