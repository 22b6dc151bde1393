package control

import (
	"testing"
	"time"

	pb "github.com/nimbara/nimbara/proto/controlpb"
)

func TestStepOfTheWallClocksIsTrustedOnlyAfterItsSize(t *testing.T) {
	const day = 24 * time.Hour
	control := newFixture(t, 0)
	for index, event := range []struct {
		offset, duration time.Duration
		isStep           bool
		expected         time.Duration
	}{
		{day, time.Minute, false, day},                        // An outage.
		{31 * day, 29 * day, true, day},                       // The clocks are ahead.
		{day, time.Minute, true, day},                         // They are corrected.
		{31 * day, time.Minute, true, day},                    // They are ahead again,
		{32 * day, time.Minute, false, 2 * day},               // also after an outage,
		{2 * day, time.Minute, false, 2 * day},                // and are corrected during another.
		{-9000 * day, time.Minute, true, -9000 * day},         // They are behind.
		{2 * day, time.Minute, true, 2 * day},                 // They are corrected.
		{3 * day, day - time.Minute, true, 2 * day},           // They had been a day behind from the start,
		{3*day + time.Hour, 2 * day, true, 3*day + time.Hour}, // which shows when they stay ahead.
	} {
		now := control.group.GetTime()
		control.expectResult(nil, &pb.RecordWallTime{Since: int64(now), WallUnixNanos: int64(now.Add(event.offset)), IsStep: event.isStep})
		control.group.AdvanceTime(event.duration)
		control.reloadState()
		if actual := control.state.GetTrustedClockOffset(control.group.GetTime()); actual != event.expected {
			t.Errorf("the trusted offset after event %d is %s, expected %s", index, actual, event.expected)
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
