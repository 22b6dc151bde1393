package events

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/eventpb"
)

func TestOnlyNewFactsCauseEvents(t *testing.T) {
	for _, test := range []struct {
		before, after fleet.Facts
		expected      []string
	}{
		{0, fleet.Offline, []string{"offline"}},
		{fleet.Offline, fleet.OfflineBeyondEveryGrace, nil},
		{fleet.Offline | fleet.Unreachable, fleet.Unreachable, nil},
		{fleet.Offline | fleet.Suspended, fleet.Suspended, []string{"online"}},
		{fleet.Exiting, fleet.Exiting | fleet.Exited, []string{"exited"}},
		{fleet.Exited, fleet.Exited | fleet.Offline, nil},
		{fleet.Disqualified | fleet.Offline, fleet.Disqualified, nil},
		{0, fleet.Contained | fleet.Full, nil},
	} {
		var actual []string
		for _, notice := range listNewNotices(test.before, test.after) {
			actual = append(actual, notice.Name)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("facts %b after %b cause %v, expected %v", test.after, test.before, actual, test.expected)
		}
	}
}

func TestFullQueueDropsTheOldestEvent(t *testing.T) {
	state, store := &State{}, kv.NewMemory()
	testcheck.RequireNoError(t, putRecord(store, makeEventKey(0), &pb.Event{Notice: "offline"}))
	testcheck.RequireNoError(t, state.putOutbox(store, &pb.Outbox{NextSequence: maxPendingCount}))
	testcheck.RequireNoError(t, state.appendEvent(store, &pb.Event{Notice: "online"}))

	testcheck.RequireNoError(t, state.Load(store))
	events, err := control.ReadRecords[*pb.Event](store, eventPrefix, nil, 2)
	testcheck.RequireNoError(t, err)
	if len(events) != 1 || events[0].Notice != "online" || state.outbox.Load().DroppedCount != 1 {
		t.Fatalf("queue %v has %v, expected the new event and one dropped", state.outbox.Load(), events)
	}
}

func TestPlaintextURLsAreLimitedToLoopback(t *testing.T) {
	for text, expected := range map[string]bool{
		"https://hooks.invalid/events": true,
		"http://127.0.0.1:8080":        true,
		"http://hooks.invalid/events":  false,
		"ftp://localhost":              false,
		"https://":                     false,
		"events":                       false,
	} {
		if actual := isAcceptedURL(text); actual != expected {
			t.Errorf("isAcceptedURL(%q) is %t, expected %t", text, actual, expected)
		}
	}
}
