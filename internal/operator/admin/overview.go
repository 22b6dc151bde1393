package admin

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// overviewQuorumTimeout is short, because a live display repeats its call.
const overviewQuorumTimeout = time.Second

// Overview is a Status with the details that a live display needs.
type Overview struct {
	Status
	// Members is empty while Status.Nodes is nil.
	Members []Member
	// ExitBacklogs is nil while Status.Segments is nil. It omits an exiting node
	// that no scan has found in a slot.
	ExitBacklogs map[ids.NodeAlias]ExitBacklog
	// Settings is nil while the control group is unavailable.
	Settings *settings.Values
}

// ExitBacklog counts the pieces that an exiting node still holds.
type ExitBacklog struct {
	RemainingPieces uint64
	// BlockedPieces is the part of RemainingPieces that cannot be moved now.
	BlockedPieces uint64
}

// GetOverview fails only if no coordinator answers. It causes no scan, so it suits polling.
func (client *Client) GetOverview(ctx context.Context) (Overview, error) {
	sources, err := client.fetchStatusSources(ctx, 0, overviewQuorumTimeout)
	if err != nil {
		return Overview{}, err
	}
	overview := Overview{
		Status:   composeStatus(sources),
		Members:  convertMembers(sources.nodes),
		Settings: sources.settings,
	}
	if overview.Segments == nil {
		return overview, nil
	}
	overview.ExitBacklogs = map[ids.NodeAlias]ExitBacklog{}
	for _, report := range sources.reports {
		for _, exit := range report.Exits {
			backlog := overview.ExitBacklogs[ids.NodeAlias(exit.NodeAlias)]
			backlog.RemainingPieces += exit.RemainingPieces
			backlog.BlockedPieces += exit.BlockedPieces
			overview.ExitBacklogs[ids.NodeAlias(exit.NodeAlias)] = backlog
		}
	}
	return overview, nil
}
