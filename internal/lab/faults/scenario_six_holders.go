package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/nimbara/nimbara/internal/lab/faults/host"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// CheckSixHolders requires that a segment of 35 pieces can be read, before and after repair, when 6 of its holders are damaged.
const CheckSixHolders Check = "six_holders"

// bitFlipDistance is in bytes. It is below the size of a piece of minimalKeys, so each piece is damaged.
const bitFlipDistance = 3001

// minimalKeys have one segment each, with the fewest pieces that an upload may have.
var minimalKeys = keyGroup{prefix: "minimal/", keyCount: 10}

// damageSixHolders stores minimalKeys on a set of nodes that includes all six that the schedule may damage, and then
// makes the pieces of those six useless. The random schedule follows, so repair must succeed from exactly 29 pieces.
func (r *run) damageSixHolders(ctx context.Context) error {
	damagedNames := slices.Concat(r.schedule.Cheaters, r.schedule.DamageableNodes)
	stoppedNames := excludeNames(r.listNames(devcluster.RoleNode), r.chooseHolders(damagedNames))
	return runSteps(
		// An audit would make the cheaters ineligible.
		func() error { return r.setSetting(ctx, "audit.paused", "true") },
		func() error { return r.stopNodes(ctx, stoppedNames) },
		func() error { return r.preloadGroup(ctx, minimalKeys, largeSize, ids.MinimumCommitPieces) },
		func() error { return r.damageHolders(damagedNames) },
		func() error { return r.Start(stoppedNames...) },
		func() error { return r.waitForOfflineNodes(ctx, nil) },
		func() error { return r.checkMinimalKeys(ctx) },
		func() error { return r.setSetting(ctx, "audit.paused", "false") },
	)
}

// chooseHolders adds nodes of each region in turn to requiredNames, until an upload is possible.
func (r *run) chooseHolders(requiredNames []string) []string {
	holders := slices.Clone(requiredNames)
	regions := r.listRegions()
	countHolders := func(region []string) int { return len(region) - len(excludeNames(region, holders)) }
	for len(holders) < ids.MinimumCommitPieces {
		region := slices.MinFunc(regions, func(first, second []string) int {
			return countHolders(first) - countHolders(second)
		})
		holders = append(holders, excludeNames(region, holders)[0])
	}
	return holders
}

// damageHolders flips bits on the disk of the last of names, and wipes the disks of the others.
// The cheater that serves wrong bytes keeps its disk, so that readers receive those bytes.
func (r *run) damageHolders(names []string) error {
	cheats := r.listCheats()
	corruptingName := r.schedule.Cheaters[slices.Index(cheats[:], host.CheatCorrupt)]
	flippedName := names[len(names)-1]
	wipedNames := excludeNames(names, []string{corruptingName, flippedName})
	r.Logf("Wiping %v and flipping bits on %s", wipedNames, flippedName)
	r.recordNodeFault(schedule.KindWipe, wipedNames...)
	r.recordNodeFault(schedule.KindBitFlips, flippedName)
	r.markDamagedNodes()
	return runSteps(
		func() error { return r.killProcesses(names...) },
		func() error { return r.wipeDisks(wipedNames...) },
		func() error { return r.flipBits(flippedName) },
		func() error { return r.Start(names...) },
	)
}

// flipBits damages the piece logs of the stopped node name.
func (r *run) flipBits(name string) error {
	paths, err := filepath.Glob(filepath.Join(r.getDiskPath(name), "*.log"))
	if len(paths) == 0 {
		return errors.Join(err, fmt.Errorf("%s has no piece log in %s", name, r.getDiskPath(name)))
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for offset := bitFlipDistance; offset < len(content); offset += bitFlipDistance {
			content[offset] ^= 1
		}
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) checkMinimalKeys(ctx context.Context) error {
	for index := range minimalKeys.keyCount {
		key := minimalKeys.getKey(index)
		err := r.newGoCustomer("minimal").runGet(ctx, key, nil)
		r.report.expect(CheckSixHolders, err == nil, "the read of %s failed: %v", key, err)
	}
	return ctx.Err()
}
