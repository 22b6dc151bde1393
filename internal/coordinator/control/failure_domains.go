package control

import (
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func setOwner(node *controlpb.NodeRecord, name string) {
	node.Owner = name
	node.OwnerId = uint64(fleet.GetOwnerID(name))
}

// validateOptionalName accepts an empty name.
func validateOptionalName(description, name string) error {
	if name == "" {
		return nil
	}
	return validateName(description, name)
}

// ValidateOwnerName accepts an empty name.
func ValidateOwnerName(name string) error { return validateOptionalName("owner name", name) }

// ValidateRegionName accepts an empty name.
func ValidateRegionName(name string) error { return validateOptionalName("region name", name) }

func (change *Change) validateAssignment(command *controlpb.AssignNodes) error {
	if command.Region == nil && command.Owner == nil {
		return newInvalidArgument("the command has neither a region nor an owner")
	}
	for _, alias := range command.Aliases {
		if _, err := change.requireNode(alias); err != nil {
			return err
		}
	}
	if err := ValidateOwnerName(command.GetOwner()); err != nil {
		return err
	}
	if command.GetRegion() == "" {
		return nil
	}
	if err := validateName("region name", command.GetRegion()); err != nil {
		return err
	}
	return change.checkRegionLimit(command.GetRegion())
}

// assignNodes sets the region or the owner of nodes, whatever their join tokens named.
func (change *Change) assignNodes(command *controlpb.AssignNodes) error {
	if err := change.validateAssignment(command); err != nil {
		return err
	}
	for _, alias := range command.Aliases {
		previous := change.GetNode(ids.NodeAlias(alias))
		node := proto.CloneOf(previous)
		if command.Owner != nil {
			setOwner(node, command.GetOwner())
		}
		if command.Region != nil {
			node.TokenRegion = command.GetRegion()
			// This cannot fail: the address and the region limit have been validated.
			if err := change.locateNode(node, node.ObservedIp); err != nil {
				return err
			}
		}
		if !proto.Equal(node, previous) {
			change.putNode(node)
		}
	}
	change.updateSubnets(change.state.ListNodes()...)
	return nil
}
