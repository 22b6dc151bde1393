package faults

import (
	"slices"
	"strings"
	"time"
)

const (
	// CheckVersionHistory requires that a listing of versions has each write that was acknowledged before it and
	// not deleted, has none whose deletion was acknowledged or that nobody made, and follows their real-time order.
	CheckVersionHistory Check = "version_history"
	// CheckLockedVersion requires that no deletion or lifecycle rule removes a version during an acknowledged
	// compliance retention or legal hold.
	CheckLockedVersion Check = "locked_version"
)

// interval is the real time of one call.
type interval struct{ startedAt, endedAt time.Time }

// versionWrite is a put or a delete marker. Its id is empty unless it was acknowledged.
type versionWrite struct {
	interval
	key, id string
	// size is 0 for a delete marker.
	size int
	// lockedUntil is the latest end of an acknowledged lock.
	lockedUntil time.Time
	// deletions are the attempts that were not refused, and deletedAt is the end of the first acknowledged one.
	deletions []interval
	deletedAt time.Time
}

// versionListing has the version IDs of one key, newest first.
type versionListing struct {
	interval
	key string
	ids []string
}

// mayBeDeleted reports whether anything but a lock allows the absence of write at the time now.
func (write *versionWrite) mayBeDeleted(now time.Time) bool {
	return strings.HasPrefix(write.key, expiringKeys.prefix) ||
		slices.ContainsFunc(write.deletions, func(deletion interval) bool { return deletion.startedAt.Before(now) })
}

func checkVersions(report *report, writes []*versionWrite, listings []versionListing) {
	writesByKey := map[string][]*versionWrite{}
	for _, write := range writes {
		writesByKey[write.key] = append(writesByKey[write.key], write)
		if !write.deletedAt.IsZero() {
			report.expect(CheckLockedVersion, !write.deletedAt.Before(write.lockedUntil),
				"version %s of %s was deleted %s before the end of its lock",
				write.id, write.key, write.lockedUntil.Sub(write.deletedAt))
		}
	}
	for _, listing := range listings {
		checkListedWrites(report, listing, writesByKey[listing.key])
		checkListedOrder(report, listing, writesByKey[listing.key])
	}
}

func checkListedWrites(report *report, listing versionListing, writes []*versionWrite) {
	unexplainedCount := len(listing.ids)
	for _, write := range writes {
		isListed := slices.Contains(listing.ids, write.id)
		if isListed || write.id == "" && write.startedAt.Before(listing.endedAt) {
			unexplainedCount--
		}
		if write.id == "" || !write.endedAt.Before(listing.startedAt) {
			continue
		}
		switch {
		case listing.endedAt.Before(write.lockedUntil):
			report.expect(CheckLockedVersion, isListed, "the locked version %s of %s is not listed", write.id, write.key)
		case !write.mayBeDeleted(listing.endedAt):
			report.expect(CheckVersionHistory, isListed, "version %s of %s is not listed", write.id, write.key)
		case !write.deletedAt.IsZero() && write.deletedAt.Before(listing.startedAt):
			report.expect(CheckVersionHistory, !isListed, "the deleted version %s of %s is listed", write.id, write.key)
		}
	}
	report.expect(CheckVersionHistory, unexplainedCount <= 0,
		"key %s has %d versions more than its writes explain", listing.key, unexplainedCount)
}

func checkListedOrder(report *report, listing versionListing, writes []*versionWrite) {
	var earliestEnd time.Time
	for _, id := range listing.ids {
		index := slices.IndexFunc(writes, func(write *versionWrite) bool { return write.id == id })
		if index < 0 {
			continue
		}
		write := writes[index]
		report.expect(CheckVersionHistory, earliestEnd.IsZero() || write.startedAt.Before(earliestEnd),
			"version %s of %s is listed as older than one that was acknowledged before it began", id, listing.key)
		if earliestEnd.IsZero() || write.endedAt.Before(earliestEnd) {
			earliestEnd = write.endedAt
		}
	}
}
