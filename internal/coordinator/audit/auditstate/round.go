package auditstate

import (
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// challengeIndexBits is the part of a challenge ID that is its index in its round.
const challengeIndexBits = 16

// RoundID is the log index of the entry that issued a round. 0 is no round.
type RoundID uint64

// GetChallengeID returns the ID of the round's challenge at index, which counts the
// holders of all its stripes in order.
func (id RoundID) GetChallengeID(index int) reputation.ChallengeID {
	return reputation.ChallengeID(id<<challengeIndexBits) + reputation.ChallengeID(index)
}

// GetRoundID returns the round that issued the challenge id.
func GetRoundID(id reputation.ChallengeID) RoundID { return RoundID(id >> challengeIndexBits) }

// Round is a batch of issued challenges.
type Round struct {
	ID      RoundID
	Stripes []*auditpb.Stripe
	// Confirmation is nil until the records of Stripes have been read, and always before feature.Version3.
	Confirmation *auditpb.ConfirmRound
	challenges   []issuedChallenge
	// addedAt is local to this replica, and no apply reads it.
	addedAt time.Time
}

type issuedChallenge struct {
	alias       ids.NodeAlias
	stripe      *auditpb.Stripe
	holderIndex int
}

func newRound(id RoundID, stripes []*auditpb.Stripe) (*Round, error) {
	round := &Round{ID: id, Stripes: stripes}
	for _, stripe := range stripes {
		if err := stripe.Validate(); err != nil {
			return nil, err
		}
		for index, alias := range stripe.Aliases {
			round.challenges = append(round.challenges, issuedChallenge{ids.NodeAlias(alias), stripe, index})
		}
	}
	if count := len(round.challenges); count > 1<<challengeIndexBits {
		return nil, fmt.Errorf("round has %d challenges, expected at most %d", count, 1<<challengeIndexBits)
	}
	return round, nil
}

// FindChallenge returns the challenge id if the round, which may be nil, issued it
// to alias.
func (round *Round) FindChallenge(alias ids.NodeAlias, id reputation.ChallengeID) (reputation.Challenge, bool) {
	index := int(id & (1<<challengeIndexBits - 1))
	if round == nil || GetRoundID(id) != round.ID || index >= len(round.challenges) ||
		round.challenges[index].alias != alias {
		return reputation.Challenge{}, false
	}
	issued := round.challenges[index]
	return issued.stripe.GetChallenge(issued.holderIndex, id), true
}
