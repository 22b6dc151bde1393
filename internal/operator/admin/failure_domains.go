package admin

import (
	"context"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// Assignment changes the failure domains of nodes. A nil field is left unchanged.
type Assignment struct {
	// Region is empty to let the CIDR map assign the region.
	Region *string
	// Owner is empty to remove the owner.
	Owner *string
}

// AssignNodes applies assignment to all of aliases, or to none.
func (client *Client) AssignNodes(ctx context.Context, aliases []ids.NodeAlias, assignment Assignment) error {
	command := &controlpb.AssignNodes{Region: assignment.Region, Owner: assignment.Owner}
	for _, alias := range aliases {
		command.Aliases = append(command.Aliases, uint32(alias))
	}
	_, err := client.executeCommand(ctx, &controlpb.OperatorCommand{
		Operation: &controlpb.OperatorCommand_AssignNodes{AssignNodes: command},
	})
	return err
}
