package control

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestStepOfTheWallClocksIsTrustedOnlyAfterItsSize(t *testing.T) {
	const day = 24 * time.Hour
	control := newFixture(t, 0)
	for index, event := range []struct{ offset, duration, expected time.Duration }{
		{day, time.Minute, 0},                             // An outage, or clocks that return wrong from a restart.
		{day, day, day},                                   // It was an outage.
		{31 * day, 29 * day, day},                         // The clocks are ahead.
		{day, time.Minute, day},                           // They are corrected.
		{31 * day, time.Minute, day},                      // They are ahead again,
		{32 * day, time.Minute, day},                      // also after an outage,
		{2 * day, time.Minute, day},                       // and are corrected.
		{2 * day, day, 2 * day},                           // The outage counts after its length.
		{-9000 * day, time.Minute, -9000 * day},           // They are behind.
		{2 * day, time.Minute, 2 * day},                   // They are corrected.
		{3 * day, day - time.Minute, 2 * day},             // They had been a day behind from the start,
		{3*day + time.Hour, time.Minute, 2 * day},         // which shows when they stay ahead,
		{3*day + time.Hour, time.Hour, 3*day + time.Hour}, // although a short outage has intervened.
	} {
		now := control.group.GetTime()
		control.expectResult(nil, &pb.RecordWallTime{Since: int64(now), WallUnixNanos: int64(now.Add(event.offset))})
		control.group.AdvanceTime(event.duration)
		control.reloadState()
		if actual := control.state.GetTrustedClockOffset(control.group.GetTime()); actual != event.expected {
			t.Errorf("the trusted offset after event %d is %s, expected %s", index, actual, event.expected)
		}
	}
}

func TestStepAfterACorrectionOfTheWallClocksIsNotTrusted(t *testing.T) {
	const day = 24 * time.Hour
	control := newFixture(t, 0)
	for _, offset := range []time.Duration{0, -10 * day, -5 * day, 0} { // The clocks of the cluster's creation were ahead.
		now := control.group.GetTime()
		control.expectResult(nil, &pb.RecordWallTime{Since: int64(now), WallUnixNanos: int64(now.Add(offset))})
		control.group.AdvanceTime(time.Hour)
	}
	for delay, expected := range map[time.Duration]time.Duration{0: -10 * day, 9 * day: -10 * day, 10 * day: 0} {
		if actual := control.state.GetTrustedClockOffset(control.group.GetTime().Add(delay)); actual != expected {
			t.Errorf("the trusted offset after %s is %s, expected %s", delay, actual, expected)
		}
	}
}

func TestSeveralStepsOfTheWallClocksAreTrustedOnlyAfterTheirSum(t *testing.T) {
	const stepCount = 12
	control := newFixture(t, 0)
	trustedAt := control.group.GetTime().Add(stepCount * time.Hour)
	for offset := time.Hour; offset <= stepCount*time.Hour; offset += time.Hour {
		now := control.group.GetTime()
		control.expectResult(nil, &pb.RecordWallTime{Since: int64(now), WallUnixNanos: int64(now.Add(offset))})
		control.group.AdvanceTime(time.Minute)
	}
	for delay, expected := range map[time.Duration]time.Duration{-time.Second: 0, 0: stepCount * time.Hour} {
		if actual := control.state.GetTrustedClockOffset(trustedAt.Add(delay)); actual != expected {
			t.Errorf("the trusted offset %s after the sum of the steps is %s, expected %s", delay, actual, expected)
		}
	}
}

func TestAccountRecordsEveryTimeInWhichItWasNotServed(t *testing.T) {
	control := newFixture(t, 0)
	control.expectResult(nil, &pb.CreateAccount{Name: "acme"})
	firstStart := control.group.GetTime()
	for range maxSuspensionCount {
		for _, isSuspended := range []bool{true, true, false} {
			control.expectResult(nil, &pb.UpdateAccount{Name: "acme", Suspended: &isSuspended})
			control.group.AdvanceTime(time.Hour)
		}
	}
	control.expectResult(nil, &pb.DeleteAccount{Name: "acme"})
	control.group.AdvanceTime(time.Hour)
	control.expectResult(nil, &pb.UndeleteAccount{Name: "acme"})
	suspensions := control.state.FindAccount("acme").Suspensions
	if len(suspensions) != maxSuspensionCount || suspensions[0].StartedAt != int64(firstStart) {
		t.Fatalf("the suspensions are %v, expected %d from %d", suspensions, maxSuspensionCount, firstStart)
	}
	for index, expected := range map[int]time.Duration{0: 5 * time.Hour, 1: 2 * time.Hour, maxSuspensionCount - 1: time.Hour} {
		if actual := time.Duration(suspensions[index].EndedAt - suspensions[index].StartedAt); actual != expected {
			t.Errorf("suspension %d lasted %s, expected %s", index, actual, expected)
		}
	}
}

// The record of these clocks equals that of an outage as long as their error.
func TestClocksThatReturnWrongFromAnOutageAdvanceNoNewDate(t *testing.T) {
	const clockError = 30 * 24 * time.Hour
	control := newFixture(t, 0)
	for _, offset := range []time.Duration{0, clockError} {
		now := control.group.GetTime()
		control.expectResult(nil, &pb.RecordWallTime{Since: int64(now), WallUnixNanos: int64(now.Add(offset))})
		control.group.AdvanceTime(time.Minute)
	}
	if offset := control.state.GetTrustedClockOffset(control.group.GetTime()); offset != 0 {
		t.Errorf("the trusted offset is %s, expected 0", offset)
	}
}

func TestUploadsHaveAWholeTimeoutAfterASuspension(t *testing.T) {
	const timeout = 7 * time.Hour
	control := newFixture(t, 0)
	control.expectResult(nil, &pb.CreateAccount{Name: "acme"})
	control.expectResult(nil, &pb.CreateBucket{AccountId: control.state.FindAccount("acme").Id, Name: "photos"})
	bucket := ids.BucketID(control.state.FindBucket("photos").Id)
	for index, event := range []struct {
		isSuspended        bool
		duration, expected time.Duration
	}{
		{false, time.Hour, 0},
		{true, 2 * timeout, timeout},
		{false, time.Hour, timeout - time.Hour},
		{false, timeout, 0},
	} {
		control.expectResult(nil, &pb.UpdateAccount{Name: "acme", Suspended: &event.isSuspended})
		control.group.AdvanceTime(event.duration)
		if actual := control.state.GetUploadGrace(bucket, timeout, control.group.GetTime()); actual != event.expected {
			t.Errorf("the grace after event %d is %s, expected %s", index, actual, event.expected)
		}
	}
	if grace := control.state.GetUploadGrace(bucket+1, timeout, control.group.GetTime()); grace != 0 {
		t.Errorf("the grace of a deleted bucket is %s, expected 0", grace)
	}
}

func TestTimeBeforeARestorePostponesEachDate(t *testing.T) {
	const date = 1_900_000_000
	control := newFixture(t, 0)
	accountID := control.expectResult(nil, &pb.CreateAccount{Name: "acme"})
	store := control.group.CloneStore()
	rules := []*metadatapb.LifecycleRule{{ExpirationUnixSeconds: date, ExpirationControlSeconds: date}, {ExpirationDays: 1}}
	control.state.buckets.put(store, &pb.Bucket{
		Id: 1, Name: "bucket", AccountId: accountID, Properties: &metadatapb.BucketProperties{Lifecycle: &metadatapb.Lifecycle{Rules: rules}},
	})
	backupTime := control.group.GetTime()
	control.group.AdvanceTime(time.Hour)
	rules = control.restoreStore(store, Restoration{BackupTime: backupTime}).GetBucket(1).GetProperties().GetLifecycle().GetRules()
	if rules[0].GetExpirationControlSeconds() != date+3600 || rules[0].GetExpirationUnixSeconds() != date || rules[1].GetExpirationControlSeconds() != 0 {
		t.Errorf("the restored rules are %v, expected only the control time of the date to be an hour later", rules)
	}
}
