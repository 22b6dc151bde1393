package admin

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/proto/controlpb"
)

// Assignment changes the failure domains of nodes. A nil field is left unchanged.
type Assignment struct {
	// Region is empty to let the CIDR map assign the region.
	Region *string
	// Owner is empty to remove the owner.
	Owner *string
}

// AssignNodes applies assignment to members. Like the other methods of this file, it changes all
// of them or none.
func (client *Client) AssignNodes(ctx context.Context, members []Member, assignment Assignment) error {
	command := &controlpb.AssignNodes{Aliases: listAliases(members), Region: assignment.Region, Owner: assignment.Owner}
	_, err := client.executeCommand(ctx, &controlpb.OperatorCommand{
		Operation: &controlpb.OperatorCommand_AssignNodes{AssignNodes: command},
	})
	return err
}

// DrainNodes starts the exit of members.
func (client *Client) DrainNodes(ctx context.Context, members []Member) error {
	command := &controlpb.DrainNodes{Aliases: listAliases(members)}
	_, err := client.executeCommand(ctx, &controlpb.OperatorCommand{
		Operation: &controlpb.OperatorCommand_DrainNodes{DrainNodes: command},
	})
	return err
}

// RetireNodes disqualifies members, which must be offline.
func (client *Client) RetireNodes(ctx context.Context, members []Member, reason string) error {
	command := &controlpb.RetireNodes{Aliases: listAliases(members), Reason: reason}
	_, err := client.executeCommand(ctx, &controlpb.OperatorCommand{
		Operation: &controlpb.OperatorCommand_RetireNodes{RetireNodes: command},
	})
	return err
}

// SetMaintenance lets no grace period of members end within duration. A duration of 0 ends that.
func (client *Client) SetMaintenance(ctx context.Context, members []Member, duration time.Duration) error {
	command := &controlpb.SetMaintenance{Aliases: listAliases(members), Duration: int64(duration)}
	_, err := client.executeCommand(ctx, &controlpb.OperatorCommand{
		Operation: &controlpb.OperatorCommand_SetMaintenance{SetMaintenance: command},
	})
	return err
}
