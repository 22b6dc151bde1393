package transfer

import "sync"

type writeEventKind uint8

const (
	// writeOverdue and writeStraggling each occur at most once, in any order, and never after writeEnded.
	writeOverdue writeEventKind = iota
	writeStraggling
	writeEnded
)

type writeEvent struct {
	write *Write
	kind  writeEventKind
}

// writeInbox receives the events of the writes of one Store, whose session other stores may share.
type writeInbox struct {
	// ready has a value whenever events is not empty.
	ready chan struct{}

	mutex  sync.Mutex
	events []writeEvent
}

func (inbox *writeInbox) addEvent(write *Write, kind writeEventKind) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	inbox.events = append(inbox.events, writeEvent{write: write, kind: kind})
	if len(inbox.events) == 1 {
		select {
		case inbox.ready <- struct{}{}:
		default:
		}
	}
}

// takeEvents returns the events since the previous call, and keeps storage for the next.
func (inbox *writeInbox) takeEvents(storage []writeEvent) []writeEvent {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	events := inbox.events
	inbox.events = storage[:0]
	return events
}
