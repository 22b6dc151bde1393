package admin

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/auth/jointoken"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const joinSecretSize = 24

// JoinTokenOptions describes a token. The zero limits give a reusable, permanent one.
type JoinTokenOptions struct {
	// AuthorityPEM is the cluster's CA certificate, which the token carries.
	AuthorityPEM []byte
	// Region is empty if the CIDR map assigns the region.
	Region string
	// Owner is empty if the nodes have no common owner.
	Owner    string
	MaxUses  uint32
	Lifetime time.Duration
}

// JoinToken admits storage nodes.
type JoinToken struct {
	ID string `json:"id"`
	// Token is the argument of "nimbara-node init". It is set only by CreateJoinToken.
	Token     string    `json:"token,omitempty"`
	Region    string    `json:"region"`
	Owner     string    `json:"owner"`
	MaxUses   uint32    `json:"max_uses"`
	UseCount  uint32    `json:"use_count"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// CreateJoinToken returns a new token. The cluster stores only a digest of its secret.
func (client *Client) CreateJoinToken(ctx context.Context, options JoinTokenOptions) (JoinToken, error) {
	topology, err := client.router.GetTopology(ctx)
	if err != nil {
		return JoinToken{}, err
	}
	token := jointoken.Token{AuthorityPEM: options.AuthorityPEM, Secret: generateBytes(joinSecretSize)}
	for _, coordinator := range topology.Coordinators {
		token.CoordinatorAddresses = append(token.CoordinatorAddresses, coordinator.Address)
	}
	if _, err := jointoken.Parse(token.Encode()); err != nil {
		return JoinToken{}, err
	}
	response, err := client.executeCommand(
		ctx,
		&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_CreateJoinToken{
			CreateJoinToken: &controlpb.CreateJoinToken{
				Digest: control.DigestJoinSecret(token.Secret), Region: options.Region, Owner: options.Owner,
				MaxUses: options.MaxUses, Lifetime: int64(options.Lifetime),
			},
		}},
	)
	if err != nil {
		return JoinToken{}, err
	}
	result := convertJoinToken(response.JoinToken)
	result.Token = token.Encode()
	return result, nil
}

func convertJoinToken(record *controlpb.JoinToken) JoinToken {
	return JoinToken{
		ID: record.GetDigest(), Region: record.GetRegion(), Owner: record.GetOwner(), MaxUses: record.GetMaxUses(),
		UseCount: record.GetUseCount(), ExpiresAt: convertTime(record.GetExpiresAt()),
	}
}

// ListJoinTokens returns the tokens that have not been revoked, without their secrets.
func (client *Client) ListJoinTokens(ctx context.Context) ([]JoinToken, error) {
	response, err := callControl(
		ctx, client, adminpb.NewAdminClient, adminpb.AdminClient.ListJoinTokens, &adminpb.ListJoinTokensRequest{},
	)
	tokens := make([]JoinToken, len(response.GetTokens()))
	for index, record := range response.GetTokens() {
		tokens[index] = convertJoinToken(record)
	}
	return tokens, err
}

// RevokeJoinToken stops further joins with the token id. Nodes that have joined remain.
func (client *Client) RevokeJoinToken(ctx context.Context, id string) error {
	_, err := client.executeCommand(
		ctx,
		&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_RevokeJoinToken{
			RevokeJoinToken: &controlpb.RevokeJoinToken{Digest: id},
		}},
	)
	return err
}

// RegionRule assigns the nodes in CIDR to Region, unless their token names a region.
type RegionRule struct {
	CIDR   string `json:"cidr"`
	Region string `json:"region"`
}

// SetRegionRule adds or replaces the rule for rule.CIDR, or deletes it if rule.Region is
// empty. It also applies to nodes that have joined.
func (client *Client) SetRegionRule(ctx context.Context, rule RegionRule) error {
	_, err := client.executeCommand(ctx, &controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_SetRegionRule{
		SetRegionRule: &controlpb.RegionRule{Cidr: rule.CIDR, Region: rule.Region},
	}})
	return err
}

// ListRegionRules returns the CIDR map.
func (client *Client) ListRegionRules(ctx context.Context) ([]RegionRule, error) {
	response, err := callControl(
		ctx, client, adminpb.NewAdminClient, adminpb.AdminClient.ListRegionRules, &adminpb.ListRegionRulesRequest{},
	)
	rules := make([]RegionRule, len(response.GetRules()))
	for index, record := range response.GetRules() {
		rules[index] = RegionRule{CIDR: record.Cidr, Region: record.Region}
	}
	return rules, err
}

// RotateNodeKey starts to replace the order key of the node id. The new key becomes
// current once the node has received it.
func (client *Client) RotateNodeKey(ctx context.Context, id ids.NodeID) error {
	_, err := client.executeCommand(ctx, &controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_RotateNodeKey{
		RotateNodeKey: &controlpb.RotateNodeKey{NodeId: id[:]},
	}})
	return err
}
