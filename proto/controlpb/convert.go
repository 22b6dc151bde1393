package controlpb

import (
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// ToFleetNode converts the record to a row of a fleet.Table.
func (record *NodeRecord) ToFleetNode() fleet.Node {
	node := fleet.Node{
		Alias:          ids.NodeAlias(record.Alias),
		Address:        record.Address,
		AddressVersion: record.AddressVersion,
		KeyVersion:     uint16(record.KeyVersion),
		KeyRotatedAt:   clustertime.Time(record.KeyRotatedAt),
		Region:         fleet.RegionID(record.Region),
		Subnet:         fleet.SubnetID(record.Subnet),
		Owner:          fleet.OwnerID(record.OwnerId),
		Space:          fleet.Space{FreeBytes: record.FreeBytes, UsedBytes: record.UsedBytes},
		Facts:          fleet.Facts(record.Facts),
		ChangedAt:      fleet.Epoch(record.ChangedAt),
	}
	copy(node.ID[:], record.Id)
	return node
}

// NewNodeRecord returns a record with only the fields of node.
func NewNodeRecord(node *fleet.Node) *NodeRecord {
	id := node.ID
	return &NodeRecord{
		Alias:          uint32(node.Alias),
		Id:             id[:],
		Address:        node.Address,
		AddressVersion: node.AddressVersion,
		KeyVersion:     uint32(node.KeyVersion),
		KeyRotatedAt:   int64(node.KeyRotatedAt),
		Region:         uint32(node.Region),
		Subnet:         uint64(node.Subnet),
		OwnerId:        uint64(node.Owner),
		FreeBytes:      node.Space.FreeBytes,
		UsedBytes:      node.Space.UsedBytes,
		Facts:          uint32(node.Facts),
		ChangedAt:      uint64(node.ChangedAt),
	}
}
