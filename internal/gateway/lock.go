package gateway

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3err"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
)

// The shards enforce locks. versitygw's own checks stay off, because clusterBackend reports no lock configuration.

const (
	lockModeHeader    = "X-Amz-Object-Lock-Mode"
	lockDateHeader    = "X-Amz-Object-Lock-Retain-Until-Date"
	legalHoldHeader   = "X-Amz-Object-Lock-Legal-Hold"
	retentionLayout   = "2006-01-02T15:04:05.000Z"
	objectLockEnabled = "Enabled"
)

var (
	errNoLock = newAPIError(http.StatusNotFound, "NoSuchObjectLockConfiguration",
		s3err.GetAPIError(s3err.ErrNoSuchObjectLockConfiguration).Description)
	// errObjectLockDisabled is for a call on a lock. S3 words that of an upload differently.
	errObjectLockDisabled = s3err.GetAPIError(s3err.ErrMissingObjectLockConfiguration)
)

func convertLockError(err error) error {
	if errors.Is(err, client.ErrObjectLockDisabled) {
		return errObjectLockDisabled
	}
	return err
}

func isRetentionMode(mode client.RetentionMode) bool {
	return mode == client.Governance || mode == client.Compliance
}

func isLegalHold(hold client.LegalHold) bool {
	return hold == client.LegalHoldOn || hold == client.LegalHoldOff
}

func (request *request) bypassesGovernance() bool {
	return strings.EqualFold(request.getHeader("X-Amz-Bypass-Governance-Retention"), "true")
}

// parseLock returns the lock that headers request for a new version.
func (request *request) parseLock(headers *fasthttp.RequestHeader) (lock client.Lock, err error) {
	date := cmp.Or(request.retentionDate, string(headers.Peek(lockDateHeader)))
	mode := client.RetentionMode(headers.Peek(lockModeHeader))
	lock.LegalHold = client.LegalHold(headers.Peek(legalHoldHeader))
	switch {
	case lock.LegalHold != "" && !isLegalHold(lock.LegalHold):
		return lock, s3err.GetInvalidArgumentErr(s3err.InvalidArgLegalHoldStatus, string(lock.LegalHold))
	case mode == "" && date == "":
		return lock, nil
	case !isRetentionMode(mode):
		return lock, s3err.GetInvalidArgumentErr(s3err.InvalidArgObjectLockMode, string(mode))
	}
	until, err := time.Parse(time.RFC3339, date)
	if err != nil {
		return lock, s3err.GetInvalidArgumentErr(s3err.InvalidArgRetainUntilDate, date)
	}
	lock.Retention = client.Retention{Mode: mode, Until: until}
	return lock, request.checkRetentionDate(lock.Retention)
}

// hideRetentionDate leaves a date to parseLock if versitygw would refuse it by the local clock.
func (request *request) hideRetentionDate() {
	headers := &request.http.Request.Header
	date := string(headers.Peek(lockDateHeader))
	if date == "" || request.form != nil {
		return
	}
	safeDate := time.Now().Add(time.Hour)
	if until, err := time.Parse(time.RFC3339, date); err == nil && until.Before(safeDate) {
		request.retentionDate = date
		headers.Set(lockDateHeader, safeDate.Format(time.RFC3339))
	}
}

func (request *request) checkRetentionDate(retention client.Retention) error {
	if retention.Mode != "" && retention.Until.Before(request.filter.credentials.clock.getTime()) {
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgPastObjectLockRetainDate, retention.Until.Format(time.RFC3339))
	}
	return nil
}

// reportLock sets the headers of a read.
func (request *request) reportLock(lock client.Lock) {
	headers := &request.http.Response.Header
	if lock.Retention.Mode != "" {
		headers.Set(lockModeHeader, string(lock.Retention.Mode))
		headers.Set(lockDateHeader, lock.Retention.Until.Format(retentionLayout))
	}
	if lock.LegalHold != "" {
		headers.Set(legalHoldHeader, string(lock.LegalHold))
	}
}

type objectLockDocument struct {
	ObjectLockEnabled *string
	Rule              *objectLockRule
}

type objectLockRule struct{ DefaultRetention *defaultRetention }

type defaultRetention struct {
	Mode        *client.RetentionMode
	Days, Years *int64
}

func parseObjectLockDocument(body []byte) (client.ObjectLock, error) {
	document, err := parseStrictly[objectLockDocument](body)
	if err != nil || getValue(document.ObjectLockEnabled) != objectLockEnabled {
		return client.ObjectLock{}, cmp.Or[error](err, errMalformedXML)
	}
	retention := getValue(document.Rule).DefaultRetention
	if retention == nil {
		return client.ObjectLock{}, nil
	}
	days := getValue(retention.Days)
	years := getValue(retention.Years)
	switch {
	case !isRetentionMode(getValue(retention.Mode)), (retention.Days == nil) == (retention.Years == nil):
		err = errMalformedXML
	case retention.Days != nil && days <= 0:
		err = s3err.GetInvalidArgumentErr(s3err.InvalidArgObjectLockRetentionDays, strconv.FormatInt(days, 10))
	case retention.Years != nil && years <= 0:
		err = s3err.GetInvalidArgumentErr(s3err.InvalidArgObjectLockRetentionYears, strconv.FormatInt(years, 10))
	case days > objectlimit.MaxRetentionDays:
		err = s3err.GetInvalidArgumentErr(s3err.InvalidArgObjectLockRetentionDaysTooLarge, strconv.FormatInt(days, 10))
	case years > objectlimit.MaxRetentionYears:
		err = s3err.GetInvalidArgumentErr(s3err.InvalidArgObjectLockRetentionYearsTooLarge, strconv.FormatInt(years, 10))
	}
	return client.ObjectLock{DefaultMode: getValue(retention.Mode), DefaultDays: uint32(days), DefaultYears: uint32(years)}, err
}

func (request *request) setObjectLock(lock client.ObjectLock) error {
	return request.getClient().SetObjectLock(request.ctx, request.target.bucket, lock)
}

func (request *request) describeObjectLock() (any, error) {
	lock, err := request.getClient().GetObjectLock(request.ctx, request.target.bucket)
	if err != nil || lock == nil {
		return nil, cmp.Or[error](err, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound))
	}
	document := objectLockDocument{ObjectLockEnabled: new(objectLockEnabled)}
	if lock.DefaultMode != "" {
		document.Rule = &objectLockRule{&defaultRetention{
			Mode: &lock.DefaultMode, Days: omitZero(int64(lock.DefaultDays)), Years: omitZero(int64(lock.DefaultYears)),
		}}
	}
	return namedDocument{"ObjectLockConfiguration", document}, nil
}

type retentionDocument struct {
	Mode            *client.RetentionMode
	RetainUntilDate *string
}

// parseRetentionDocument returns the zero value for an empty document, which removes a retention.
func parseRetentionDocument(body []byte) (client.Retention, error) {
	document, err := parseStrictly[retentionDocument](body)
	if err != nil || document == (retentionDocument{}) {
		return client.Retention{}, err
	}
	until, err := time.Parse(time.RFC3339, getValue(document.RetainUntilDate))
	if err != nil || !isRetentionMode(getValue(document.Mode)) {
		return client.Retention{}, errMalformedXML
	}
	return client.Retention{Mode: *document.Mode, Until: until}, nil
}

func (request *request) setRetention(retention client.Retention) error {
	if err := request.checkRetentionDate(retention); err != nil {
		return err
	}
	options := client.RetentionOptions{VersionID: request.getVersionID(), BypassGovernance: request.bypassesGovernance()}
	name := request.target.objectName
	return convertLockError(request.getClient().SetRetention(request.ctx, name.bucket, name.key, retention, options))
}

// readLock returns the lock of the version that the request names, in a bucket with object lock.
func (request *request) readLock() (client.Lock, error) {
	object, err := request.headTarget()
	if err != nil || object.Lock != (client.Lock{}) {
		return object.Lock, err
	}
	bucket, err := request.getClient().GetBucket(request.ctx, request.target.bucket)
	if err == nil && bucket.ObjectLock == nil {
		err = errObjectLockDisabled
	}
	return client.Lock{}, err
}

func (request *request) describeRetention() (any, error) {
	lock, err := request.readLock()
	if err != nil || lock.Retention.Mode == "" {
		return nil, cmp.Or[error](err, errNoLock)
	}
	date := lock.Retention.Until.Format(retentionLayout)
	return namedDocument{"Retention", retentionDocument{Mode: &lock.Retention.Mode, RetainUntilDate: &date}}, nil
}

type legalHoldDocument struct{ Status *client.LegalHold }

func parseLegalHoldDocument(body []byte) (client.LegalHold, error) {
	document, err := parseStrictly[legalHoldDocument](body)
	if err != nil || !isLegalHold(getValue(document.Status)) {
		return "", errMalformedXML
	}
	return *document.Status, nil
}

func (request *request) setLegalHold(hold client.LegalHold) error {
	name := request.target.objectName
	return convertLockError(request.getClient().SetLegalHold(request.ctx, name.bucket, name.key, request.getVersionID(), hold))
}

func (request *request) describeLegalHold() (any, error) {
	lock, err := request.readLock()
	if err != nil || lock.LegalHold == "" {
		return nil, cmp.Or[error](err, errNoLock)
	}
	return namedDocument{"LegalHold", legalHoldDocument{Status: &lock.LegalHold}}, nil
}
