package objectapi

import (
	"bytes"
	"crypto/hmac"
	"encoding/binary"
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/base/macpool"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
)

// ticketKind is the first byte of a ticket.
type ticketKind byte

const (
	mutationTicket ticketKind = iota + 1
	segmentTicket
)

const ticketMACSize = 16

// ticket is the state of a write between its begin and its commit, which the
// customer keeps so that a begin needs no log entry.
type ticket struct {
	Kind ticketKind
	// ID identifies the mutation, and the segment if there is one.
	ID ids.SegmentID
	// Deadline is in the shard's time.
	Deadline clustertime.Time
	// MaxSize and WrappedKey are zero in a mutationTicket.
	MaxSize    uint32
	WrappedKey segment.WrappedKey
	// Generation is that of the master key behind both the MAC and WrappedKey. It is not encoded.
	Generation ids.SecretsGeneration
}

// Byte offsets of the fields in an encoded ticket.
const (
	ticketOffsetID          = 1
	ticketOffsetDeadline    = ticketOffsetID + len(ids.SegmentID{})
	ticketOffsetMaxSize     = ticketOffsetDeadline + 8
	ticketOffsetWrappedKey  = ticketOffsetMaxSize + 4
	ticketOffsetIncarnation = ticketOffsetWrappedKey + segment.WrappedKeySize
	maxTicketSize           = ticketOffsetIncarnation + 8 + ticketMACSize
)

// ticketSigner authenticates tickets. The MAC also covers the account, bucket and
// keys of the scope, which the ticket does not carry.
type ticketSigner struct {
	macs masterkey.Derived[*macpool.Pool]
	// getIncarnation may be nil, for incarnation 0.
	getIncarnation func() ids.Incarnation
}

func newTicketSigner(masterKeys *masterkey.Ring, getIncarnation func() ids.Incarnation) ticketSigner {
	macs := masterkey.Derive(masterKeys, func(masterKey [32]byte) *macpool.Pool {
		return macpool.New(masterkey.DeriveSubkey(masterKey, masterkey.Tickets))
	})
	return ticketSigner{macs: macs, getIncarnation: getIncarnation}
}

// encodeIncarnation returns the bytes between the fields and the MAC of a ticket. They are
// empty in incarnation 0, which keeps the format of feature.Version1.
func (signer ticketSigner) encodeIncarnation() []byte {
	if signer.getIncarnation == nil || signer.getIncarnation() == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, uint64(signer.getIncarnation()))
}

// appendScope appends an unambiguous encoding of the scope's account, bucket and keys.
func appendScope(message []byte, scope scope) []byte {
	message = binary.BigEndian.AppendUint64(message, uint64(scope.account))
	message = binary.BigEndian.AppendUint64(message, uint64(scope.bucket))
	for _, key := range scope.keys {
		message = append(binary.BigEndian.AppendUint32(message, uint32(len(key))), key...)
	}
	return message
}

func (signer ticketSigner) computeMAC(generation ids.SecretsGeneration, fields []byte, scope scope) []byte {
	mac := signer.macs.GetValue(generation).ComputeMAC(func(message []byte) []byte {
		return appendScope(append(message, fields...), scope)
	})
	return mac[:ticketMACSize]
}

// findGeneration returns the accepted generation under which encoded, a ticket of kind, has a valid MAC.
func (signer ticketSigner) findGeneration(
	encoded []byte, kind ticketKind, scope scope,
) (generation ids.SecretsGeneration, isValid bool) {
	macOffset := len(encoded) - ticketMACSize
	if macOffset < ticketOffsetIncarnation || len(encoded) > maxTicketSize || ticketKind(encoded[0]) != kind {
		return 0, false
	}
	for generation = signer.macs.GetUsage().Oldest; generation <= signer.macs.GetNewestGeneration(); generation++ {
		if hmac.Equal(encoded[macOffset:], signer.computeMAC(generation, encoded[:macOffset], scope)) {
			return generation, true
		}
	}
	return 0, false
}

func (signer ticketSigner) signTicket(issued ticket, scope scope) []byte {
	encoded := append(append(make([]byte, 0, maxTicketSize), byte(issued.Kind)), issued.ID[:]...)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(issued.Deadline))
	encoded = append(binary.BigEndian.AppendUint32(encoded, issued.MaxSize), issued.WrappedKey[:]...)
	encoded = append(encoded, signer.encodeIncarnation()...)
	return append(encoded, signer.computeMAC(issued.Generation, encoded, scope)...)
}

// verifyTicket returns a ticket of kind that was issued for scope and has not
// expired on this replica. The state machine checks the deadline again.
func (signer ticketSigner) verifyTicket(encoded []byte, kind ticketKind, scope scope) (ticket, error) {
	generation, isValid := signer.findGeneration(encoded, kind, scope)
	if !isValid {
		return ticket{}, fmt.Errorf("the ticket was not issued for this account, bucket, key and kind of write: %w",
			objecterror.ErrInvalidTicket)
	}
	// The lost entries of an earlier incarnation may have used the ticket.
	if !bytes.Equal(encoded[ticketOffsetIncarnation:len(encoded)-ticketMACSize], signer.encodeIncarnation()) {
		return ticket{}, fmt.Errorf("the ticket is from another cluster incarnation: %w", objecterror.ErrTicketExpired)
	}
	verified := ticket{
		Kind:       kind,
		ID:         ids.SegmentID(encoded[ticketOffsetID:]),
		Deadline:   clustertime.Time(binary.BigEndian.Uint64(encoded[ticketOffsetDeadline:])),
		MaxSize:    binary.BigEndian.Uint32(encoded[ticketOffsetMaxSize:]),
		WrappedKey: segment.WrappedKey(encoded[ticketOffsetWrappedKey:]),
		Generation: generation,
	}
	if now := scope.group.GetTime(); now > verified.Deadline {
		return ticket{}, fmt.Errorf("the deadline passed %s ago: %w",
			now.Sub(verified.Deadline), objecterror.ErrTicketExpired)
	}
	return verified, nil
}
