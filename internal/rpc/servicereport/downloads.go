package servicereport

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// Recipient is the customer of a download.
type Recipient struct {
	Account ids.AccountID
	// DeferUntilReceived calls record once the customer has received the next byteCount bytes
	// of the download, and never if they are lost.
	DeferUntilReceived func(byteCount int, record func())
}

type recipientKey struct{}

// WithRecipient returns a context whose downloads are charged to recipient.
func WithRecipient(ctx context.Context, recipient Recipient) context.Context {
	return context.WithValue(ctx, recipientKey{}, recipient)
}

// Delivery is plaintext that has been passed to a customer.
type Delivery struct {
	PlaintextBytes int
	// BytesPerNode is the size of the verified shares that each of Nodes contributed.
	BytesPerNode int
	Nodes        []ids.NodeAlias
}

// downloadSums has one mutex, so that a report has a download's charge and its pay, or neither.
type downloadSums struct {
	mutex sync.Mutex
	// served is indexed by node alias.
	served []uint64
	// delivered and charged are keyed by account ID.
	delivered map[uint64]uint64
	charged   map[uint64]uint64
}

// RecordDelivery charges the recipient of ctx for the bytes for which it pays the nodes.
// Without a recipient it does neither. It performs no I/O.
func (recorder *Recorder) RecordDelivery(ctx context.Context, delivery Delivery) {
	recipient, hasRecipient := ctx.Value(recipientKey{}).(Recipient)
	if recorder == nil || !hasRecipient {
		return
	}
	delivery.Nodes = slices.Clone(delivery.Nodes)
	recipient.DeferUntilReceived(delivery.PlaintextBytes, func() {
		recorder.downloads.addDelivery(recipient.Account, delivery)
	})
}

func (sums *downloadSums) addDelivery(account ids.AccountID, delivery Delivery) {
	sums.mutex.Lock()
	defer sums.mutex.Unlock()
	if sums.delivered == nil {
		sums.delivered = map[uint64]uint64{}
		sums.charged = map[uint64]uint64{}
	}
	sums.delivered[uint64(account)] += uint64(delivery.PlaintextBytes)
	sums.charged[uint64(account)] += uint64(delivery.BytesPerNode * len(delivery.Nodes))
	for _, alias := range delivery.Nodes {
		if missingCount := int(alias) + 1 - len(sums.served); missingCount > 0 {
			sums.served = append(sums.served, make([]uint64, missingCount)...)
		}
		sums.served[alias] += uint64(delivery.BytesPerNode)
	}
}

// TakeDownloads returns the sums of the deliveries since the previous call, or nil.
func (recorder *Recorder) TakeDownloads() *ledgerpb.Downloads {
	sums := &recorder.downloads
	sums.mutex.Lock()
	served := sums.served
	delivered := sums.delivered
	charged := sums.charged
	sums.served = nil
	sums.delivered = nil
	sums.charged = nil
	sums.mutex.Unlock()
	if delivered == nil {
		return nil
	}
	downloads := &ledgerpb.Downloads{
		Served: &ledgerpb.ByteCounts{}, Delivered: newByteCounts(delivered), Charged: newByteCounts(charged),
	}
	for alias, byteCount := range served {
		downloads.Served.AppendCount(uint64(alias), byteCount)
	}
	return downloads
}

func newByteCounts(countsByID map[uint64]uint64) *ledgerpb.ByteCounts {
	counts := &ledgerpb.ByteCounts{}
	for _, id := range slices.Sorted(maps.Keys(countsByID)) {
		counts.AppendCount(id, countsByID[id])
	}
	return counts
}
