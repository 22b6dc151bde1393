package storagenode

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	// acceptanceTimeout bounds the wait of a put for the first accepted heartbeat.
	acceptanceTimeout = 2 * time.Second
	// finalAdvanceTimeout bounds each heartbeat of a stop.
	finalAdvanceTimeout = 2 * time.Second
)

// ErrUnknownPieces is returned by Run if the store has pieces but no manifest, and the
// cluster does not know the node. Its garbage collection would erase those pieces.
var ErrUnknownPieces = errors.New("the node holds pieces, but this cluster does not know it")

// storeCounter exchanges the counter in the store's manifest with the coordinators, which
// refuse a copy of the store that has a lower one.
type storeCounter struct {
	node *node
	// accepted is signaled by each accepted heartbeat.
	accepted chan struct{}
	// firstAccepted is closed by the first accepted heartbeat.
	firstAccepted chan struct{}
	// heartbeatNeeded is signaled by a put that waits for firstAccepted.
	heartbeatNeeded chan struct{}
	// movedAt is the start of a process whose address differs from that of the previous one.
	movedAt time.Time

	mutex sync.Mutex
	// issued is the highest counter that a reply has carried.
	issued int64
	// advancedAt and advancedPutCount are from the last reply with a counter.
	advancedAt       time.Time
	advancedPutCount int64
}

func newStoreCounter(n *node) *storeCounter {
	counter := &storeCounter{
		node:            n,
		accepted:        make(chan struct{}, 1),
		firstAccepted:   make(chan struct{}),
		heartbeatNeeded: make(chan struct{}, 1),
	}
	// A process at a new address may be a copy beside the running original. It must not
	// advance before the coordinators have had the time to identify it as the second one.
	if previous := n.loadSnapshot().Address; previous != "" && previous != n.config.Address {
		counter.movedAt = time.Now()
	}
	return counter
}

// newReport requests an advance once per interval at most, and only after new pieces.
func (counter *storeCounter) newReport(interval time.Duration) *nodepb.StoreCounter {
	store := counter.node.store
	manifest, _ := store.GetManifest()
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	isDue := store.GetPutCount() > counter.advancedPutCount &&
		time.Since(counter.advancedAt) >= interval && time.Since(counter.movedAt) >= interval
	return &nodepb.StoreCounter{Value: manifest.Counter, RequestsAdvance: isDue}
}

func (counter *storeCounter) recordReply(reply *nodepb.HeartbeatResponse) {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	if reply.GetNextStoreCounter() > counter.issued {
		counter.issued = reply.GetNextStoreCounter()
		counter.advancedAt = time.Now()
		counter.advancedPutCount = counter.node.store.GetPutCount()
	}
	if !counter.isAccepted() {
		close(counter.firstAccepted)
	}
	signalChannel(counter.accepted)
}

func (counter *storeCounter) isAccepted() bool {
	select {
	case <-counter.firstAccepted:
		return true
	default:
		return false
	}
}

// waitUntilAccepted reports whether a coordinator has accepted the store as current. A piece
// that an outdated copy confirmed would be lost when its owner returns to the original.
func (counter *storeCounter) waitUntilAccepted(ctx context.Context) bool {
	if counter.isAccepted() {
		return true
	}
	signalChannel(counter.heartbeatNeeded)
	select {
	case <-counter.firstAccepted:
	case <-time.After(acceptanceTimeout):
	case <-ctx.Done():
	}
	return counter.isAccepted()
}

// saveIssuedCounter makes the highest issued counter durable.
func (counter *storeCounter) saveIssuedCounter() error {
	counter.mutex.Lock()
	issued := counter.issued
	counter.mutex.Unlock()
	return counter.node.bindStore(counter.node.store, issued)
}

// advanceAtStop makes every copy outdated that lacks the last pieces of this run. The first
// heartbeat obtains a counter, and the second reports it as durable.
func (counter *storeCounter) advanceAtStop(ctx context.Context, sendHeartbeat func(context.Context) error) error {
	if counter.node.store.GetPutCount() == 0 {
		return nil
	}
	sendWithTimeout := func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalAdvanceTimeout)
		defer cancel()
		return sendHeartbeat(ctx)
	}
	counter.mutex.Lock()
	counter.advancedAt = time.Time{}
	counter.mutex.Unlock()
	if err := sendWithTimeout(); err != nil {
		return err
	}
	if err := counter.saveIssuedCounter(); err != nil {
		return err
	}
	return sendWithTimeout()
}

// runSaves keeps the manifest current until ctx ends. It has its own goroutine, so that a
// slow disk does not delay heartbeats. Until a save succeeds they report the old counter.
func (counter *storeCounter) runSaves(ctx context.Context) {
	n := counter.node
	hasFailed := false
	for {
		select {
		case <-ctx.Done():
			if err := n.store.SaveInventory(); err != nil {
				n.logger.Warn("cannot save the piece store's manifest", "error", err)
			}
			return
		case <-counter.accepted:
		}
		err := counter.saveIssuedCounter()
		if err != nil && !hasFailed {
			n.logger.Warn("cannot save the piece store's manifest", "error", err)
		}
		hasFailed = err != nil
	}
}

// checkMayJoin returns ErrUnknownPieces for pieces that may be from another cluster or node.
func (n *node) checkMayJoin() error {
	if _, isBound := n.store.GetManifest(); isBound || n.store.GetUsage().PieceCount == 0 {
		return nil
	}
	return ErrUnknownPieces
}

// getStoreRefusal returns the error with which the node must stop after a heartbeat has
// failed with err, or nil. A node that kept serving such a store would fail audits.
func getStoreRefusal(err error) error {
	switch {
	case status.Code(err) == codes.OutOfRange:
		return fmt.Errorf(`%w; run the current copy, or see "nimbara-node adopt --help" if it is lost`, err)
	case errors.Is(err, ErrUnknownPieces):
		return fmt.Errorf(`%w; check join_token and the piece directory, or see "nimbara-node adopt --help"`, err)
	default:
		return nil
	}
}
