package backup

import (
	"bytes"
	"cmp"
	"context"
	"io"

	"github.com/nimbara/nimbara/internal/model/settings"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/backup/archive"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/replicationpb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

// controlSummary is what a restore needs from the control group's dump before it writes anything.
type controlSummary struct {
	membership     *replicationpb.Membership
	incarnation    ids.Incarnation
	settings       settings.Values
	revocations    []*securitypb.Revocation
	generation     ids.SecretsGeneration
	featureVersion uint32
	// laterRevocations describes the changes from source.laterStates, which revocations includes.
	laterRevocations []string
}

// readControlSummary applies backup.laterStates at now.
func readControlSummary(backup *source, now clustertime.Time) (controlSummary, error) {
	file, err := backup.openDump(ids.ControlGroup)
	if err != nil {
		return controlSummary{}, err
	}
	defer file.Close()
	state, header, err := readPartialControlState(file)
	if err != nil {
		return controlSummary{}, err
	}
	laterRevocations := state.ApplyLaterRevocations(kv.NewMemory(), backup.laterStates, now)
	view, _ := state.GetView()
	return controlSummary{
		settings:    view.Settings,
		membership:  header.State.GetMembership(),
		incarnation: state.GetAnnouncedIncarnation(),
		revocations: state.ListRevocations(),
		generation:  state.GetSecretsGeneration(),

		featureVersion:   header.State.GetFeatureVersion(),
		laterRevocations: laterRevocations,
	}, nil
}

// readPartialControlState loads only the rows that a controlSummary depends on.
func readPartialControlState(source io.Reader) (*control.State, *replicationpb.SnapshotHeader, error) {
	dump, err := storage.NewDumpReader(source)
	if err != nil {
		return nil, nil, err
	}
	state := control.NewState()
	rows := kv.NewMemory()
	for dump.Next() {
		if bytes.HasPrefix(dump.Key(), []byte{byte(control.TagIncarnation)}) ||
			state.IsCredentialKey(dump.Key()) || control.IsActiveSecretsKey(dump.Key()) || state.IsSettingKey(dump.Key()) {
			rows.Set(bytes.Clone(dump.Key()), bytes.Clone(dump.Value()))
		}
	}
	if err := dump.GetError(); err != nil {
		return nil, nil, err
	}
	return state, dump.Header, state.Load(rows)
}

// readLaterStates returns what the archive knows of the credentials after point.
func readLaterStates(ctx context.Context, point *archive.Point) (laterStates []control.LaterState, err error) {
	err = point.VisitLaterControlStates(ctx, func(later *archive.Point, hasSameLog bool) error {
		dump := openPipe(func(pipe io.Writer) error { return later.WriteDump(pipe, ids.ControlGroup) })
		defer dump.Close()
		state, _, err := readPartialControlState(dump)
		laterStates = append(laterStates, control.LaterState{State: state, HasSameLog: hasSameLog})
		return err
	})
	return laterStates, err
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
