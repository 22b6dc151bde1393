package objectapi

import (
	"context"
	"crypto/hmac"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// Byte offsets of the fields in a pin.
const (
	pinOffsetExpiry = 1
	pinOffsetRecord = pinOffsetExpiry + 8
)

// PinSegments implements metadatapb.MetadataServer.
func (server *Server) PinSegments(
	ctx context.Context, request *metadatapb.PinSegmentsRequest,
) (*metadatapb.PinSegmentsResponse, error) {
	scope, err := server.authorizeKey(ctx, request, controlapi.AccessRead)
	if err != nil {
		return nil, err
	}
	// A gateway discards the pins with the response. A customer could keep them to read deleted data.
	if peerauth.GetPeer(ctx).Role != pki.RoleGateway {
		return nil, fmt.Errorf("only a gateway may pin segments: %w", rpcerror.ErrPermissionDenied)
	}
	expiry := scope.group.GetTime().Add(objectlimit.PinLifetime)
	return readGroup(ctx, scope.group, func(store kv.Reader) (*metadatapb.PinSegmentsResponse, error) {
		object, err := readObjectVersion(store, scope.bucket, request.GetKey(), request.GetVersion())
		if err != nil {
			return nil, err
		}
		response := &metadatapb.PinSegmentsResponse{}
		offset := request.GetStartOffset()
		endOffset := min(request.GetEndOffset(), object.Info.GetSize())
		for offset < endOffset && len(response.Segments) < objectlimit.MaxPinsPerCall {
			view, segmentOffset, err := object.FindSegment(offset)
			if err != nil {
				return nil, err
			}
			id := view.GetID()
			offset = segmentOffset + uint64(view.GetPlaintextSize())
			response.Segments = append(response.Segments, &metadatapb.PinnedSegment{
				SegmentId: id[:], StartOffset: segmentOffset, EndOffset: offset,
				Pin: server.tickets.signPin(view, expiry, scope),
			})
		}
		return response, nil
	})
}

// signPin returns pinTicket, expiry in the shard's time, the record and a MAC.
func (signer ticketSigner) signPin(view record.View, expiry clustertime.Time, scope scope) []byte {
	fields := make([]byte, 0, pinOffsetRecord+len(view.GetBytes())+ticketMACSize)
	fields = binary.BigEndian.AppendUint64(append(fields, byte(pinTicket)), uint64(expiry))
	fields = append(fields, view.GetBytes()...)
	return append(fields, signer.computePinMAC(fields, view.GetID(), scope)...)
}

// computePinMAC also covers id, the account and the bucket. A record states its own length, so the input is
// unambiguous. It omits the cluster incarnation, so that a download survives a restore: a pin writes nothing,
// and the reader verifies each share against the root, whichever node an alias names afterward.
func (signer ticketSigner) computePinMAC(fields []byte, id ids.SegmentID, scope scope) []byte {
	scope.keys = nil // GetSegment names no key.
	return signer.computeMAC(slices.Concat(fields, id[:]), scope)
}

// verifyPin returns the record in a pin that was issued for id and scope and has not expired. Any other pin
// gives objecterror.ErrSegmentNotFound.
func (signer ticketSigner) verifyPin(pin []byte, id ids.SegmentID, scope scope) (record.View, error) {
	macOffset := len(pin) - ticketMACSize
	if macOffset < pinOffsetRecord || ticketKind(pin[0]) != pinTicket ||
		!hmac.Equal(pin[macOffset:], signer.computePinMAC(pin[:macOffset], id, scope)) {
		return record.View{}, fmt.Errorf("segment %s has an invalid pin: %w", id, objecterror.ErrSegmentNotFound)
	}
	if scope.group.GetTime() > clustertime.Time(binary.BigEndian.Uint64(pin[pinOffsetExpiry:])) {
		return record.View{}, fmt.Errorf("segment %s has an expired pin: %w", id, objecterror.ErrSegmentNotFound)
	}
	return record.NewView(id, pin[pinOffsetRecord:macOffset])
}
