package backup

import (
	"bytes"
	"cmp"

	"github.com/nimbara/nimbara/internal/model/settings"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/replicationpb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

// controlSummary is what a restore needs from the control group's dump before it writes anything.
type controlSummary struct {
	membership  *replicationpb.Membership
	incarnation ids.Incarnation
	settings    settings.Values
	revocations []*securitypb.Revocation
	generation  ids.SecretsGeneration
}

func readControlSummary(backup *source) (controlSummary, error) {
	file, err := backup.openDump(ids.ControlGroup)
	if err != nil {
		return controlSummary{}, err
	}
	defer file.Close()
	dump, err := storage.NewDumpReader(file)
	if err != nil {
		return controlSummary{}, err
	}
	state := control.NewState()
	summaryRows := kv.NewMemory()
	for dump.Next() {
		if bytes.HasPrefix(dump.Key(), []byte{byte(control.TagIncarnation)}) ||
			control.IsRevocationKey(dump.Key()) || control.IsActiveSecretsKey(dump.Key()) || state.IsSettingKey(dump.Key()) {
			summaryRows.Set(bytes.Clone(dump.Key()), bytes.Clone(dump.Value()))
		}
	}
	if err := dump.GetError(); err != nil {
		return controlSummary{}, err
	}
	if err := state.Load(summaryRows); err != nil {
		return controlSummary{}, err
	}
	view, _ := state.GetView()
	return controlSummary{
		settings:    view.Settings,
		membership:  dump.Header.State.GetMembership(),
		incarnation: state.GetAnnouncedIncarnation(),
		revocations: state.ListRevocations(),
		generation:  state.GetSecretsGeneration(),
	}, nil
}

// listMembers returns the address of each coordinator that had not been removed at the time
// of the backup. A founder may have moved without a replicated change, so the manifest and
// then secretAddresses, from the secrets file, take precedence.
func (summary controlSummary) listMembers(manifest Manifest, secretAddresses map[string]string) map[string]string {
	members := map[string]string{}
	for _, member := range summary.membership.GetMembers() {
		if member.IsLeaving {
			continue
		}
		address := member.Address
		if !member.OverridesConfiguredAddress {
			address = cmp.Or(secretAddresses[member.Name], address)
		}
		members[member.Name] = cmp.Or(manifest.Addresses[member.Name], address)
	}
	return members
}
