package gateway

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"

	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
)

// Every object is private, encrypted and owned by the account of its bucket. These calls accept the
// configurations under which that is true, so that tools which set them work.

type encryptionDocument struct{ Rule *encryptionRule }

type encryptionRule struct {
	ApplyServerSideEncryptionByDefault *defaultEncryption
	BucketKeyEnabled                   *bool
	// BlockedEncryptionTypes can name only customers' keys, which are always refused.
	BlockedEncryptionTypes *struct{ EncryptionType []string }
}

type defaultEncryption struct{ SSEAlgorithm, KMSMasterKeyID *string }

func parseEncryptionDocument(body []byte) (isBucketKeyEnabled bool, err error) {
	document, err := parseStrictly[encryptionDocument](body)
	if err != nil || document.Rule == nil {
		return false, cmp.Or[error](err, errMalformedXML)
	}
	encryption := document.Rule.ApplyServerSideEncryptionByDefault
	if encryption != nil && (getValue(encryption.SSEAlgorithm) != encryptionAlgorithm || getValue(encryption.KMSMasterKeyID) != "") {
		return false, newNotImplementedError("Encryption other than %s with the network's keys", encryptionAlgorithm)
	}
	return getValue(document.Rule.BucketKeyEnabled), nil
}

func (request *request) setEncryption(isBucketKeyEnabled bool) error {
	return request.getClient().SetBucketKeyEnabled(request.ctx, request.target.bucket, isBucketKeyEnabled)
}

func (request *request) deleteEncryption() error { return request.setEncryption(false) }

func (*request) describeEncryption(properties client.BucketProperties) (any, error) {
	return namedDocument{"ServerSideEncryptionConfiguration", encryptionDocument{&encryptionRule{
		ApplyServerSideEncryptionByDefault: &defaultEncryption{SSEAlgorithm: new(encryptionAlgorithm)},
		BucketKeyEnabled:                   &properties.IsBucketKeyEnabled,
	}}}, nil
}

type publicAccessDocument struct{ BlockPublicAcls, IgnorePublicAcls, BlockPublicPolicy, RestrictPublicBuckets *bool }

func parsePublicAccessDocument(body []byte) (*client.PublicAccessBlock, error) {
	document, err := parseStrictly[publicAccessDocument](body)
	return &client.PublicAccessBlock{
		BlockPublicACLs: getValue(document.BlockPublicAcls), IgnorePublicACLs: getValue(document.IgnorePublicAcls),
		BlockPublicPolicy: getValue(document.BlockPublicPolicy), RestrictPublicBuckets: getValue(document.RestrictPublicBuckets),
	}, err
}

func (request *request) setPublicAccessBlock(block *client.PublicAccessBlock) error {
	return request.getClient().SetPublicAccessBlock(request.ctx, request.target.bucket, block)
}

func (request *request) deletePublicAccessBlock() error { return request.setPublicAccessBlock(nil) }

func (*request) describePublicAccessBlock(properties client.BucketProperties) (any, error) {
	block := properties.PublicAccessBlock
	if block == nil {
		return nil, newAPIError(http.StatusNotFound, "NoSuchPublicAccessBlockConfiguration",
			"The public access block configuration was not found.")
	}
	return namedDocument{"PublicAccessBlockConfiguration", publicAccessDocument{
		&block.BlockPublicACLs, &block.IgnorePublicACLs, &block.BlockPublicPolicy, &block.RestrictPublicBuckets,
	}}, nil
}

func (request *request) describePolicyStatus() (any, error) {
	return namedDocument{"PolicyStatus", struct{ IsPublic bool }{}}, request.checkBucket()
}

type ownershipDocument struct{ Rule *ownershipRule }

type ownershipRule struct{ ObjectOwnership *client.ObjectOwnership }

func parseOwnershipDocument(body []byte) (client.ObjectOwnership, error) {
	document, err := parseStrictly[ownershipDocument](body)
	switch ownership := getValue(getValue(document.Rule).ObjectOwnership); ownership {
	case client.BucketOwnerEnforced, client.BucketOwnerPreferred, client.ObjectWriter:
		return ownership, err
	default:
		return "", errMalformedXML
	}
}

func (request *request) setOwnership(ownership client.ObjectOwnership) error {
	return request.getClient().SetObjectOwnership(request.ctx, request.target.bucket, ownership)
}

func (request *request) deleteOwnership() error { return request.setOwnership("") }

func (*request) describeOwnership(properties client.BucketProperties) (any, error) {
	if properties.ObjectOwnership == "" {
		return nil, s3err.GetAPIError(s3err.ErrOwnershipControlsNotFound)
	}
	return namedDocument{"OwnershipControls", ownershipDocument{&ownershipRule{&properties.ObjectOwnership}}}, nil
}

type aclDocument struct {
	Owner  s3response.Owner
	Grants []aclGrant `xml:"AccessControlList>Grant"`
}

type aclGrant struct {
	Grantee struct {
		Namespace string `xml:"xmlns:xsi,attr"`
		Type      string `xml:"xsi:type,attr"`
		s3response.Owner
	}
	Permission string
}

const fullControl = "FULL_CONTROL"

// checkACLTarget returns an error unless the bucket or the version that the request names exists.
func (request *request) checkACLTarget() error {
	if request.target.key == "" {
		return request.checkBucket()
	}
	object, err := request.headTarget()
	request.reportVersion(object)
	return err
}

func (request *request) describeACL() (any, error) {
	grant := aclGrant{Permission: fullControl}
	grant.Grantee.Namespace = "http://www.w3.org/2001/XMLSchema-instance"
	grant.Grantee.Type = "CanonicalUser"
	grant.Grantee.Owner = request.getOwner()
	document := aclDocument{Owner: grant.Grantee.Owner, Grants: []aclGrant{grant}}
	return namedDocument{"AccessControlPolicy", document}, request.checkACLTarget()
}

var publicACLs = []string{"public-read", "public-read-write", "authenticated-read"}

// refusePublicACL gives S3's error if the bucket blocks public ACLs, which tools check to verify that setting.
func refusePublicACL(request *request) error {
	properties, err := request.getClient().GetBucketProperties(request.ctx, request.target.bucket)
	if err == nil && getValue(properties.PublicAccessBlock).BlockPublicACLs {
		return newAPIError(http.StatusForbidden, "AccessDenied",
			"The bucket has BlockPublicAcls. An ACL other than private is not supported in any bucket.")
	}
	return cmp.Or[error](err, newNotImplementedError("An ACL other than private"))
}

// checkACLChange is checkACLTarget with the permissions of a change instead of a read.
func (request *request) checkACLChange() error {
	if name := request.target.objectName; name.key != "" {
		object, err := request.getClient().Update(request.ctx, name.bucket, name.key, client.UpdateOptions{VersionID: request.getVersionID()})
		request.reportVersion(object)
		return err
	}
	if err := request.checkBucket(); err != nil {
		return err
	}
	credential, err := request.filter.credentials.getCredential(request.account.Access)
	if err == nil && !credential.mayConfigure {
		return fmt.Errorf("access key %s lacks the permission configure: %w", request.account.Access, client.ErrPermissionDenied)
	}
	return err
}

// setACL changes nothing, and refuses any ACL but the present one. checkHeaders has done so for a canned one.
func (request *request) setACL() error {
	if err := request.checkACLChange(); err != nil {
		return err
	}
	body := request.http.Request.Body()
	if len(body) == 0 && request.getHeader("X-Amz-Acl") != "" {
		return nil
	}
	var document aclDocument
	if xml.Unmarshal(body, &document) != nil {
		return s3err.GetAPIError(s3err.ErrMalformedACL)
	}
	owner := request.getOwnerID()
	if len(document.Grants) != 1 || document.Grants[0].Grantee.ID != owner ||
		document.Grants[0].Permission != fullControl || cmp.Or(document.Owner.ID, owner) != owner {
		return newNotImplementedError("An ACL other than private")
	}
	return nil
}
