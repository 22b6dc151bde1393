package control

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// An access key or a join token expires as soon as either clock says so: the control time, which stops without a leader
// and goes back at an override, or the coordinators' wall clock. A correction of the wall clocks can undo only the
// second kind, so revocations and evictions treat a record as valid until the first.

// Expiring is a *controlpb.AccessKey or a *controlpb.JoinToken. Both values are 0 for never.
type Expiring interface {
	GetExpiresAt() int64
	GetExpiryDate() int64
}

// expiresLater compares two times of one clock, of which 0 is never.
func expiresLater(expiresAt, limit int64) bool {
	return limit != 0 && (expiresAt == 0 || expiresAt > limit)
}

func selectEarlierExpiry(first, second int64) int64 {
	if expiresLater(first, second) {
		return second
	}
	return first
}

// GetExpiryDate returns the Unix nanoseconds at which record expires by either clock, or 0 for never.
func (state *State) GetExpiryDate(record Expiring) int64 {
	return selectEarlierExpiry(state.ToWallTime(record.GetExpiresAt()), record.GetExpiryDate())
}

// HasPassedExpiryDate reports whether record has expired by the wall clock, which shows wallUnixNanos.
func HasPassedExpiryDate(record Expiring, wallUnixNanos int64) bool {
	return hasExpired(record.GetExpiryDate(), clustertime.Time(wallUnixNanos))
}

func (state *State) outlivesKey(key, otherKey *controlpb.AccessKey) bool {
	return expiresLater(state.GetExpiryDate(key), state.GetExpiryDate(otherKey))
}

// isKeyAccepted is IsKeyValid by both clocks.
func (change *Change) isKeyAccepted(key *controlpb.AccessKey) bool {
	return IsKeyValid(key, change.Time) && !HasPassedExpiryDate(key, change.state.ToWallTime(int64(change.Time)))
}

// getDateToStore returns the expiry_date of record, or the present date of its expires_at if it has none.
func (change *Change) getDateToStore(record Expiring) int64 {
	if change.FeatureVersion < feature.Version5 {
		return 0
	}
	return cmp.Or(record.GetExpiryDate(), change.state.ToWallTime(record.GetExpiresAt()))
}

// limitExpiry makes key expire no later than limit, by each clock.
func (change *Change) limitExpiry(key, limit *controlpb.AccessKey) {
	key.ExpiryDate = selectEarlierExpiry(change.getDateToStore(key), change.getDateToStore(limit))
	key.ExpiresAt = selectEarlierExpiry(key.ExpiresAt, limit.GetExpiresAt())
}

func (change *Change) limitLifetime(key *controlpb.AccessKey, durationNanos int64) {
	change.limitExpiry(key, &controlpb.AccessKey{ExpiresAt: int64(change.Time) + durationNanos})
}

// storeMissingExpiryDates precedes each change of the clock offset, which would postpone the dates of the records from
// before feature.Version5. It writes each of those once.
func (change *Change) storeMissingExpiryDates() {
	if change.FeatureVersion < feature.Version5 {
		return
	}
	state := change.state
	lacksDate := func(record Expiring) bool {
		return record.GetExpiresAt() > int64(change.Time) && record.GetExpiryDate() == 0
	}
	for _, key := range state.keys.listMatching(func(key *controlpb.AccessKey) bool { return !key.Revoked && lacksDate(key) }) {
		change.updateKey(key, func(key *controlpb.AccessKey) { key.ExpiryDate = change.getDateToStore(key) })
	}
	for _, token := range state.joinTokens.listMatching(func(token *controlpb.JoinToken) bool { return lacksDate(token) }) {
		token = proto.CloneOf(token)
		token.ExpiryDate = change.getDateToStore(token)
		state.joinTokens.put(change.Store, token)
	}
}
