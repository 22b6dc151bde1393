package gateway

import (
	"net/http"

	"github.com/versity/versitygw/metrics"
	"github.com/versity/versitygw/s3err"
)

// routes lists the operations of each resource. The first whose selector is present applies.
var routes = map[resource][]route{
	{http.MethodGet, false}: {
		{"location", metrics.ActionGetBucketLocation, controller.GetBucketLocation},
		{"tagging", metrics.ActionGetBucketTagging, newPropertyHandler((*request).describeBucketTags)},
		{"versioning", metrics.ActionGetBucketVersioning, handleGetBucketVersioning},
		{"object-lock", metrics.ActionGetObjectLockConfiguration, newReadHandler((*request).describeObjectLock)},
		{"lifecycle", metrics.ActionGetBucketLifecycleConfiguration, newPropertyHandler((*request).describeLifecycle)},
		{"cors", metrics.ActionGetBucketCors, newPropertyHandler((*request).describeCORS)},
		{"encryption", metrics.ActionGetBucketEncryption, newPropertyHandler((*request).describeEncryption)},
		{"publicAccessBlock", metrics.ActionGetPublicAccessBlock, newPropertyHandler((*request).describePublicAccessBlock)},
		{"ownershipControls", metrics.ActionGetBucketOwnershipControls, newPropertyHandler((*request).describeOwnership)},
		{"acl", metrics.ActionGetBucketAcl, newReadHandler((*request).describeACL)},
		{"policyStatus", metrics.ActionGetBucketPolicyStatus, newReadHandler((*request).describePolicyStatus)},
		{"policy", metrics.ActionGetBucketPolicy, newAbsenceHandler(s3err.ErrNoSuchBucketPolicy)},
		{"website", metrics.ActionGetBucketWebsite, newAbsenceHandler(s3err.ErrNoSuchWebsiteConfiguration)},
		{"uploads", metrics.ActionListMultipartUploads, controller.ListMultipartUploads},
		{"versions", metrics.ActionListObjectVersions, handleListObjectVersions},
		{"", metrics.ActionListObjects, handleListObjects},
	},
	{http.MethodHead, false}: {{"", metrics.ActionHeadBucket, controller.HeadBucket}},
	{http.MethodPut, false}: {
		{"versioning", metrics.ActionPutBucketVersioning, handlePutBucketVersioning},
		{
			"object-lock", metrics.ActionPutObjectLockConfiguration,
			newPutHandler(http.StatusOK, parseObjectLockDocument, (*request).setObjectLock),
		},
		{
			"lifecycle", metrics.ActionPutBucketLifecycleConfiguration,
			newPutHandler(http.StatusOK, parseLifecycleDocument, (*request).setLifecycle),
		},
		{
			"tagging", metrics.ActionPutBucketTagging,
			newPutHandler(http.StatusNoContent, parseBucketTags, (*request).setBucketTags),
		},
		{"cors", metrics.ActionPutBucketCors, newPutHandler(http.StatusOK, parseCORSDocument, (*request).setCORS)},
		{
			"encryption", metrics.ActionPutBucketEncryption,
			newPutHandler(http.StatusOK, parseEncryptionDocument, (*request).setEncryption),
		},
		{
			"publicAccessBlock", metrics.ActionPutPublicAccessBlock,
			newPutHandler(http.StatusOK, parsePublicAccessDocument, (*request).setPublicAccessBlock),
		},
		{
			"ownershipControls", metrics.ActionPutBucketOwnershipControls,
			newPutHandler(http.StatusOK, parseOwnershipDocument, (*request).setOwnership),
		},
		{"acl", metrics.ActionPutBucketAcl, newWriteHandler(http.StatusOK, (*request).setACL)},
		{"", metrics.ActionCreateBucket, controller.CreateBucket},
	},
	{http.MethodPost, false}: {
		{"delete", metrics.ActionDeleteObjects, handleDeleteObjects},
		{"", metrics.ActionPostObject, handlePostObject},
	},
	{http.MethodDelete, false}: {
		{"lifecycle", metrics.ActionDeleteBucketLifecycle, newDeleteHandler((*request).deleteLifecycle)},
		{"tagging", metrics.ActionDeleteBucketTagging, newDeleteHandler((*request).deleteBucketTags)},
		{"cors", metrics.ActionDeleteBucketCors, newDeleteHandler((*request).deleteCORS)},
		{"encryption", metrics.ActionDeleteBucketEncryption, newDeleteHandler((*request).deleteEncryption)},
		{"publicAccessBlock", metrics.ActionDeletePublicAccessBlock, newDeleteHandler((*request).deletePublicAccessBlock)},
		{"ownershipControls", metrics.ActionDeleteBucketOwnershipControls, newDeleteHandler((*request).deleteOwnership)},
		{"", metrics.ActionDeleteBucket, controller.DeleteBucket},
	},
	{http.MethodGet, true}: {
		{"tagging", metrics.ActionGetObjectTagging, newReadHandler((*request).describeObjectTags)},
		{"retention", metrics.ActionGetObjectRetention, newReadHandler((*request).describeRetention)},
		{"legal-hold", metrics.ActionGetObjectLegalHold, newReadHandler((*request).describeLegalHold)},
		{"acl", metrics.ActionGetObjectAcl, newReadHandler((*request).describeACL)},
		{"attributes", metrics.ActionGetObjectAttributes, handleGetObjectAttributes},
		{"uploadId", metrics.ActionListParts, controller.ListParts},
		{"", metrics.ActionGetObject, controller.GetObject},
	},
	{http.MethodHead, true}: {{"", metrics.ActionHeadObject, controller.HeadObject}},
	{http.MethodPut, true}: {
		{"tagging", metrics.ActionPutObjectTagging, newPutHandler(http.StatusOK, parseObjectTags, (*request).setObjectTags)},
		{
			"retention", metrics.ActionPutObjectRetention,
			newPutHandler(http.StatusOK, parseRetentionDocument, (*request).setRetention),
		},
		{
			"legal-hold", metrics.ActionPutObjectLegalHold,
			newPutHandler(http.StatusOK, parseLegalHoldDocument, (*request).setLegalHold),
		},
		{"acl", metrics.ActionPutObjectAcl, newWriteHandler(http.StatusOK, (*request).setACL)},
		{"uploadId", metrics.ActionUploadPart, controller.UploadPart},
		{"", metrics.ActionPutObject, controller.PutObject},
	},
	{http.MethodPost, true}: {
		{"uploadId", metrics.ActionCompleteMultipartUpload, controller.CompleteMultipartUpload},
		{"uploads", metrics.ActionCreateMultipartUpload, controller.CreateMultipartUpload},
	},
	{http.MethodDelete, true}: {
		{"tagging", metrics.ActionDeleteObjectTagging, newDeleteHandler((*request).deleteObjectTags)},
		{"uploadId", metrics.ActionAbortMultipartUpload, controller.AbortMultipartUpload},
		{"", metrics.ActionDeleteObject, controller.DeleteObject},
	},
}
