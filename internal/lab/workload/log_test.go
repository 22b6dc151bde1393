package workload

import (
	"bytes"
	"errors"
	"strings"
	"testing"
)

func newLog(t testing.TB) *bytes.Buffer {
	log := &bytes.Buffer{}
	if err := WriteLogHeader(log, LogHeader{Bucket: "bucket", ObjectSize: 100}); err != nil {
		t.Fatal(err)
	}
	return log
}

func TestReplayedLogAcceptsOnlyAcknowledgedAndUncertainVersions(t *testing.T) {
	log := newLog(t)
	header := log.String()
	written, _, err := ReplayLog(log)
	if err != nil {
		t.Fatal(err)
	}
	store, index := &versionedStore{}, written.AddKey()
	err = errors.Join(
		written.Put(t.Context(), store, index),
		written.Put(t.Context(), store, index),
		written.Delete(t.Context(), store, index),
	)
	if err != nil {
		t.Fatal(err)
	}
	store.writeError = errors.New("timeout")
	if err := written.Put(t.Context(), store, index); !errors.Is(err, store.writeError) {
		t.Fatalf("Put returned %v, expected %v", err, store.writeError)
	}

	replayed, _, err := ReplayLog(bytes.NewBufferString(header + log.String()))
	if err != nil {
		t.Fatal(err)
	}
	for selected, expected := range []error{ErrWrongAnswer, ErrWrongAnswer, nil, nil} {
		store.selected = selected
		if err := replayed.Get(t.Context(), store, index); !errors.Is(err, expected) {
			t.Errorf("Get of version %d returned %v, expected %v", selected+1, err, expected)
		}
	}
}

var invalidEvents = []string{
	"ack 0 0",
	"ack 0 1",
	"put 0 2",
	"put -1 1",
	"put 99999999 1",
	"get 0 1",
	"put 0",
	"put 0 1\nack 0 1\nack 0 1",
}

func TestReplayLogRejectsInvalidEvents(t *testing.T) {
	for _, events := range invalidEvents {
		log := newLog(t)
		log.WriteString(events)
		if _, _, err := ReplayLog(log); err == nil {
			t.Errorf("ReplayLog accepted %q, expected an error", events)
		}
	}
}

func FuzzReplayLog(f *testing.F) {
	for _, events := range append(invalidEvents, "put 3 1\nack 3 1\ndelete 3 2") {
		f.Add(events)
	}
	f.Fuzz(func(t *testing.T, events string) {
		log := newLog(t)
		log.WriteString(events)
		objects, _, err := ReplayLog(log)
		if err != nil {
			return
		}
		startedCount := 0
		for _, state := range objects.keys {
			startedCount += state.startedVersion
		}
		if expected := strings.Count(events, putEvent) + strings.Count(events, deleteEvent); startedCount != expected {
			t.Errorf("the model has %d writes, expected %d", startedCount, expected)
		}
	})
}
