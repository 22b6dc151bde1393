// Package s3clients tests the gateway with third-party S3 clients and with
// versitygw's integration suite.
//
// The client tests run when NIMBARA_TEST_S3_CLIENTS names a directory that holds
// aws, rclone, restic, s3cmd and a python with boto3.
package s3clients
