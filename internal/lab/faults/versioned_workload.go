package faults

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/client"
)

const (
	versionedBucket      = "versioned"
	versionedClientCount = 3
	// maxShortRetention lets most retentions end during the faults.
	maxShortRetention = 20 * time.Second
	// legalHoldDuration exceeds every run, because no client releases a hold.
	legalHoldDuration = 1000 * time.Hour
)

var (
	keptKeys = keyGroup{prefix: "kept/", keyCount: 3}
	// A lifecycle rule deletes the noncurrent versions of expiringKeys after a few seconds.
	expiringKeys = keyGroup{prefix: "expiring/", keyCount: 2}
)

// versionedWorkload writes, locks, deletes and lists the versions of a few keys, and records that.
type versionedWorkload struct {
	run *run
	// mutex guards the remaining fields, and the elements of writes.
	mutex    sync.Mutex
	writes   []*versionWrite
	listings []versionListing
}

func (workload *versionedWorkload) createBucket(ctx context.Context) error {
	cluster := workload.run.Client
	_, err := cluster.CreateBucketWithOptions(ctx, versionedBucket, client.BucketOptions{ObjectLock: &client.ObjectLock{}})
	if err != nil {
		return err
	}
	return cluster.SetLifecycle(ctx, versionedBucket, []client.LifecycleRule{{Prefix: expiringKeys.prefix, NoncurrentDays: 1}})
}

func (workload *versionedWorkload) runRandomCall(ctx context.Context, random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	group := []keyGroup{keptKeys, expiringKeys}[random.IntN(2)]
	key := group.getKey(random.IntN(group.keyCount))
	until := time.Now().Add(time.Second + time.Duration(random.Int64N(int64(maxShortRetention))))
	retention := client.Retention{Mode: client.Compliance, Until: until}
	target := workload.chooseVersion(random)
	var err error
	switch percentile := random.IntN(100); {
	case percentile < 20 || target == nil:
		locks := []client.Lock{{}, {}, {Retention: retention}, {Retention: retention}, {LegalHold: client.LegalHoldOn}}
		err = workload.putVersion(ctx, key, locks[random.IntN(len(locks))])
	case percentile < 25:
		err = workload.addMarker(ctx, key)
	case percentile < 35:
		err = workload.extendRetention(ctx, target, retention)
	case percentile < 75:
		err = workload.deleteVersion(ctx, target)
	default:
		_, err = workload.listVersions(ctx, key)
	}
	workload.run.report.expect(CheckNoWrongRefusal, err == nil || isTransient(err), "a call on versions failed: %v", err)
	return err
}

// chooseVersion returns an acknowledged write that is not known to be deleted, or nil.
func (workload *versionedWorkload) chooseVersion(random *rand.Rand) *versionWrite {
	workload.mutex.Lock()
	defer workload.mutex.Unlock()
	candidates := slices.DeleteFunc(slices.Clone(workload.writes), func(write *versionWrite) bool {
		return write.id == "" || !write.deletedAt.IsZero()
	})
	if len(candidates) == 0 {
		return nil
	}
	return candidates[random.IntN(len(candidates))]
}

func (workload *versionedWorkload) recordWrite(write *versionWrite) {
	write.endedAt = time.Now()
	workload.mutex.Lock()
	defer workload.mutex.Unlock()
	workload.writes = append(workload.writes, write)
}

func (workload *versionedWorkload) putVersion(ctx context.Context, key string, lock client.Lock) error {
	write := &versionWrite{key: key, size: workload.run.allocateSize(smallSize), lockedUntil: lock.Retention.Until}
	write.startedAt = time.Now()
	if lock.LegalHold == client.LegalHoldOn {
		write.lockedUntil = write.startedAt.Add(legalHoldDuration)
	}
	content := bytes.NewReader(generateContent(write.size))
	result, err := workload.run.Client.Put(ctx, versionedBucket, key, content, content.Size(), client.PutOptions{Lock: lock})
	write.id = result.VersionID
	workload.recordWrite(write)
	return err
}

func (workload *versionedWorkload) addMarker(ctx context.Context, key string) error {
	write := &versionWrite{key: key, interval: interval{startedAt: time.Now()}}
	result := workload.run.Client.DeleteObject(ctx, versionedBucket, client.Deletion{Key: key})
	write.id = result.DeleteMarkerID
	workload.recordWrite(write)
	return result.Err
}

// extendRetention accepts the refusals that a stricter retention, a deletion or a delay explains.
func (workload *versionedWorkload) extendRetention(
	ctx context.Context, write *versionWrite, retention client.Retention,
) error {
	options := client.RetentionOptions{VersionID: write.id}
	err := workload.run.Client.SetRetention(ctx, versionedBucket, write.key, retention, options)
	workload.mutex.Lock()
	defer workload.mutex.Unlock()
	if err == nil && retention.Until.After(write.lockedUntil) {
		write.lockedUntil = retention.Until
	}
	if errors.Is(err, client.ErrObjectLocked) || errors.Is(err, client.ErrVersionNotFound) ||
		errors.Is(err, client.ErrVersionIsDeleteMarker) || errors.Is(err, client.ErrInvalidArgument) {
		return nil
	}
	return err
}

func (workload *versionedWorkload) deleteVersion(ctx context.Context, write *versionWrite) error {
	call := interval{startedAt: time.Now()}
	deletion := client.Deletion{Key: write.key, VersionID: write.id, BypassGovernance: true}
	err := workload.run.Client.DeleteObject(ctx, versionedBucket, deletion).Err
	call.endedAt = time.Now()
	if errors.Is(err, client.ErrObjectLocked) {
		workload.run.report.countCases(CheckLockedVersion, 1)
		return nil
	}
	workload.mutex.Lock()
	defer workload.mutex.Unlock()
	isAbsent := errors.Is(err, client.ErrObjectNotFound)
	if !isAbsent {
		write.deletions = append(write.deletions, call)
	}
	if err != nil && !isAbsent {
		return err
	}
	if write.deletedAt.IsZero() {
		write.deletedAt = call.endedAt
	}
	return nil
}

// listVersions records no listing of several pages, which would not be atomic.
func (workload *versionedWorkload) listVersions(ctx context.Context, key string) ([]client.Object, error) {
	listing := versionListing{key: key, interval: interval{startedAt: time.Now()}}
	page, err := workload.run.Client.ListVersions(ctx, versionedBucket, client.ListOptions{Prefix: key}, "")
	listing.endedAt = time.Now()
	if err != nil || page.IsTruncated {
		return page.Versions, err
	}
	for _, version := range page.Versions {
		listing.ids = append(listing.ids, version.VersionID)
	}
	workload.mutex.Lock()
	defer workload.mutex.Unlock()
	workload.listings = append(workload.listings, listing)
	return page.Versions, nil
}

// checkContents reads every version on the healed cluster.
func (workload *versionedWorkload) checkContents(ctx context.Context) {
	report := workload.run.report
	for _, group := range []keyGroup{keptKeys, expiringKeys} {
		for index := range group.keyCount {
			versions, err := workload.listVersions(ctx, group.getKey(index))
			report.expect(CheckLiveness, err == nil, "a listing of versions failed after healing: %v", err)
			for _, version := range versions {
				content, err := workload.readVersion(ctx, version)
				isExpired := errors.Is(err, client.ErrVersionNotFound) || errors.Is(err, client.ErrObjectChanged)
				if version.IsDeleteMarker || isExpired && group == expiringKeys {
					continue
				}
				report.expect(CheckExactBytes, err == nil && bytes.Equal(content, generateContent(int(version.Size))),
					"version %s of %s has other bytes than its write: %v", version.VersionID, version.Key, err)
			}
		}
	}
}

func (workload *versionedWorkload) readVersion(ctx context.Context, version client.Object) ([]byte, error) {
	reader, err := workload.run.Client.Get(ctx, versionedBucket, version.Key, client.GetOptions{VersionID: version.VersionID})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}
