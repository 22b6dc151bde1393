package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	lostExpiryBucket = "lost-expiry"
	lostExpiryKey    = "key"
)

// storeExpiringVersion returns the ID of a version that is due as soon as the lifecycle rules resume.
func (r *run) storeExpiringVersion(ctx context.Context) (versionID string, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	if _, err := r.Client.CreateBucket(ctx, lostExpiryBucket); err != nil {
		return "", err
	}
	if err := r.Client.SetVersioning(ctx, lostExpiryBucket, client.VersioningEnabled); err != nil {
		return "", err
	}
	content := bytes.NewReader(make([]byte, probeSize))
	version, err := r.Client.Put(ctx, lostExpiryBucket, lostExpiryKey, content, probeSize, client.PutOptions{})
	if err != nil {
		return "", err
	}
	if _, err := r.Client.Put(ctx, lostExpiryBucket, lostExpiryKey, bytes.NewReader(nil), 0, client.PutOptions{}); err != nil {
		return "", err
	}
	return version.VersionID, r.Client.SetLifecycle(ctx, lostExpiryBucket, []client.LifecycleRule{{NoncurrentDays: 1}})
}

// expireVersion resumes the lifecycle rules until versionID is deleted. A restore revives the deleted versions,
// whose pieces the nodes keep only for gc.trash_retention, so that must outlast the run.
func (r *run) expireVersion(ctx context.Context, versionID string) error {
	if err := r.setSetting(ctx, settings.GCTrashRetention.GetName(), "1h"); err != nil {
		return err
	}
	if err := r.setSetting(ctx, settings.LifecyclePaused.GetName(), "false"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	return poll.WaitUntil(ctx, pollInterval, func() error {
		_, _, err := r.Client.HeadVersion(ctx, lostExpiryBucket, lostExpiryKey, versionID, 0)
		if errors.Is(err, client.ErrVersionNotFound) {
			return nil
		}
		return errors.Join(err, fmt.Errorf("version %s of bucket %s has not expired", versionID, lostExpiryBucket))
	})
}

// checkRevivedVersion reads versionID after a reconciliation, before the lifecycle rules resume.
func (r *run) checkRevivedVersion(ctx context.Context, versionID string) {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	err := poll.WaitUntil(ctx, pollInterval, func() error {
		object, err := r.Client.Get(ctx, lostExpiryBucket, lostExpiryKey, client.GetOptions{VersionID: versionID})
		if err != nil {
			return err
		}
		_, err = new(bytes.Buffer).ReadFrom(object)
		return errors.Join(err, object.Close())
	})
	r.report.expect(CheckPiecesPresent, err == nil, "the version that expired in the lost history is unreadable: %v", err)
}
