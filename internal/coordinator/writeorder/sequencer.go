// Package writeorder keeps an abandoned write from undoing a later one. A group's leader issues increasing apply
// deadlines, and refuses a write if one with a later deadline has entered the log for the same resource. The caller
// then renews its deadline, which it does only while its own client is connected (journal/abandoned-writes.md).
package writeorder

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/replication"
)

// minTimeout leaves a million distinct deadlines for each time of a group, up to objectlimit.ApplyTimeout.
const minTimeout = objectlimit.ApplyTimeout - time.Millisecond

// Resource is the hash of what a write changes. A collision costs a renewal.
type Resource uint64

var hashSeed = maphash.MakeSeed()

// HashResource returns the Resource with name.
func HashResource[Name comparable](name Name) Resource {
	return Resource(maphash.Comparable(hashSeed, name))
}

// Write is one attempt to commit.
type Write struct {
	// ID is the same in all attempts.
	ID string
	// Deadline is the apply deadline. A write without a valid one counts as the latest.
	Deadline  clustertime.Time
	Resources []Resource
}

// generation has the records of the writes of one interval.
type generation struct {
	// deadlines has the latest deadline of the admitted writes of each resource.
	deadlines map[Resource]clustertime.Time
	refusals  map[string]refusalRecord
}

// refusalRecord counts the refused deadlines of one write, so that delayed duplicates of an attempt count once.
type refusalRecord struct {
	count        int
	lastDeadline clustertime.Time
}

// Sequencer orders the writes of one group. Its memory is proportional to the writes of two objectlimit.ApplyTimeout.
// The zero value is valid, and it is safe for concurrent use.
type Sequencer struct {
	mutex      sync.Mutex
	lastIssued clustertime.Time
	// current has the records since rotatedAt, and previous those of at least objectlimit.ApplyTimeout before that.
	current, previous generation
	rotatedAt         clustertime.Time
}

// IssueDeadline returns an apply deadline at the group's time now.
func (sequencer *Sequencer) IssueDeadline(now clustertime.Time) clustertime.Time {
	sequencer.mutex.Lock()
	defer sequencer.mutex.Unlock()
	return sequencer.advanceDeadline(now)
}

func (sequencer *Sequencer) advanceDeadline(now clustertime.Time) clustertime.Time {
	sequencer.lastIssued = min(max(sequencer.lastIssued+1, now.Add(minTimeout)), now.Add(objectlimit.ApplyTimeout))
	return sequencer.lastIssued
}

// DiscardExpired frees the records that could refuse only a write whose deadline has passed at now.
func (sequencer *Sequencer) DiscardExpired(now clustertime.Time) {
	sequencer.mutex.Lock()
	defer sequencer.mutex.Unlock()
	sequencer.rotateGenerations(now)
}

func (sequencer *Sequencer) rotateGenerations(now clustertime.Time) {
	if now.Sub(sequencer.rotatedAt) > objectlimit.ApplyTimeout {
		sequencer.previous = sequencer.current
		sequencer.current = generation{}
		sequencer.rotatedAt = now
	}
}

// WithOrderCheck returns a context in which the proposal of write to group fails with
// objecterror.ErrApplyDeadlineExceeded if a later write may precede it.
func (sequencer *Sequencer) WithOrderCheck(ctx context.Context, group replication.Group, write Write) context.Context {
	return replication.WithProposalCheck(ctx, func(termStart clustertime.Time) error {
		return sequencer.admitWrite(write, termStart, group.GetTime())
	})
}

func (sequencer *Sequencer) admitWrite(write Write, termStart, now clustertime.Time) error {
	sequencer.mutex.Lock()
	defer sequencer.mutex.Unlock()
	sequencer.rotateGenerations(now)
	current, previous := &sequencer.current, &sequencer.previous
	if current.deadlines == nil {
		*current = generation{deadlines: map[Resource]clustertime.Time{}, refusals: map[string]refusalRecord{}}
	}
	deadline := write.Deadline
	if deadline == 0 || deadline > now.Add(objectlimit.ApplyTimeout) {
		deadline = sequencer.advanceDeadline(now)
	}
	// The writes that an earlier leader admitted after it had issued the deadline are unknown.
	mayBeOvertaken := deadline < termStart.Add(minTimeout) || slices.ContainsFunc(write.Resources, func(resource Resource) bool {
		return max(current.deadlines[resource], previous.deadlines[resource]) > deadline
	})
	if mayBeOvertaken && sequencer.recordRefusal(write.ID, deadline) {
		return fmt.Errorf("%w: a write that began later may precede this one", objecterror.ErrApplyDeadlineExceeded)
	}
	for _, resource := range write.Resources {
		current.deadlines[resource] = max(current.deadlines[resource], deadline)
	}
	return nil
}

// recordRefusal returns false, and records nothing, for a deadline that follows objectlimit.MaxOrderRefusals refused ones.
func (sequencer *Sequencer) recordRefusal(writeID string, deadline clustertime.Time) (isRefused bool) {
	record := cmp.Or(sequencer.current.refusals[writeID], sequencer.previous.refusals[writeID])
	if record.count > 0 && deadline <= record.lastDeadline {
		return true
	}
	if record.count == objectlimit.MaxOrderRefusals {
		return false
	}
	sequencer.current.refusals[writeID] = refusalRecord{count: record.count + 1, lastDeadline: deadline}
	return true
}
