package controlapi

import (
	"crypto/hmac"
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// rejoinTicketKey authenticates rejoin tickets. A ticket proves to a cluster that has lost a node's join that
// it had admitted that node. It is a MAC followed by a controlpb.NodeAdmission. The MAC covers the node ID, so
// a ticket is useless without the node's private key, and admits nobody who merely has a revoked token.
type rejoinTicketKey [32]byte

func (key rejoinTicketKey) computeMAC(id ids.NodeID, encodedAdmission []byte) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(id[:])
	mac.Write(encodedAdmission)
	return mac.Sum(nil)
}

func (key rejoinTicketKey) issueTicket(node *controlpb.NodeRecord) []byte {
	admission := &controlpb.NodeAdmission{
		TokenDigest: node.TokenDigest, TokenRegion: node.TokenRegion, Owner: node.Owner,
	}
	encoded, _ := proto.Marshal(admission) // The strings are valid, because node has been encoded.
	return append(key.computeMAC(ids.NodeID(node.Id), encoded), encoded...)
}

// verifyTicket returns nil unless ticket was issued to the node id.
func (key rejoinTicketKey) verifyTicket(id ids.NodeID, ticket []byte) *controlpb.NodeAdmission {
	if len(ticket) < sha256.Size {
		return nil
	}
	encoded := ticket[sha256.Size:]
	admission := &controlpb.NodeAdmission{}
	if !hmac.Equal(ticket[:sha256.Size], key.computeMAC(id, encoded)) || proto.Unmarshal(encoded, admission) != nil {
		return nil
	}
	return admission
}

// rejoinTicketKeys has a key for each generation. A thief of an earlier one can make a ticket for any node.
type rejoinTicketKeys struct{ masterkey.Derived[[32]byte] }

func (keys rejoinTicketKeys) issueTicket(node *controlpb.NodeRecord) []byte {
	return rejoinTicketKey(keys.GetActiveValue()).issueTicket(node)
}

// verifyTicket accepts the generations from oldest on, also a later one whose activation an override may have lost.
func (keys rejoinTicketKeys) verifyTicket(
	id ids.NodeID, ticket []byte, oldest ids.SecretsGeneration,
) (admission *controlpb.NodeAdmission, isOutdated bool) {
	active := keys.GetUsage().Active
	for generation := min(oldest, active); generation <= keys.GetNewestGeneration(); generation++ {
		if admission := rejoinTicketKey(keys.GetValue(generation)).verifyTicket(id, ticket); admission != nil {
			return admission, generation < active
		}
	}
	return nil, false
}
