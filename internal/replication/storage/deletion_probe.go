package storage

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nimbara/nimbara/internal/replication/kv"
)

// A probe spreads the discovery of a long deleted range over the entries that delete it. In any order but an ascending or
// descending one, that range forms only with its last deletions. So a probe records every gap between the remaining rows
// while those gaps are long on average, and recordDeletion then joins them.
const (
	// deletionsPerProbe is prime, so that the probes reach each table of a command that deletes from several in turn.
	deletionsPerProbe = 509
	// minMeanGapSteps is the mean from which a probe continues. A deleted row takes one or two steps.
	minMeanGapSteps = 32
	// maxForwardSteps take about 10 ms, and cross the gaps twice as fast as the deletions of their remaining rows join them.
	maxForwardSteps = 2 * minMeanGapSteps * deletionsPerProbe
	// maxBackwardSteps reach the previous probes of an ascending deletion that leaves some rows.
	maxBackwardSteps = 16 * deletionsPerProbe
	// A probe ends after initialGapCredit fewer steps than that mean, or up to maxGapCredit fewer after long gaps.
	initialGapCredit = 4 * minMeanGapSteps
	maxGapCredit     = 512 * minMeanGapSteps
)

// gapMeter decides how far a probe continues in one direction.
type gapMeter struct{ credit, stepCount int }

func (meter *gapMeter) recordGap(stepCount int) {
	meter.credit = min(meter.credit+stepCount-minMeanGapSteps, maxGapCredit)
	meter.stepCount += stepCount
}

// probeDeletion follows the deletion of encodedKey, and continues the last probe if that is unfinished.
func (t *Transaction) probeDeletion(encodedKey []byte) error {
	if resumeKey := t.deletedRanges.resumeKey; resumeKey != nil {
		t.deletedRanges.resumeKey = nil
		if bytes.HasPrefix(resumeKey, encodedKey[:prefixSize]) {
			return t.recordGaps(resumeKey, resumeKey, maxGapCredit)
		}
	}
	return t.probeDeletedRange(encodedKey)
}

// probeDeletedRange crosses the deleted rows around encodedKey within its table.
func (t *Transaction) probeDeletedRange(encodedKey []byte) error {
	if _, isKnown := t.deletedRanges.findContaining(encodedKey); isKnown || len(encodedKey) == prefixSize {
		return nil
	}
	start, err := t.findFirstGap(encodedKey)
	if err != nil {
		return err
	}
	return t.recordGaps(start, encodedKey, initialGapCredit)
}

// findFirstGap returns the start of the unknown long gaps that precede encodedKey.
func (t *Transaction) findFirstGap(encodedKey []byte) (start []byte, err error) {
	start = slices.MaxFunc([][]byte{encodedKey[:prefixSize+1], t.deletedRanges.findPrecedingBound(encodedKey)}, bytes.Compare)
	preceding, err := t.batch.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: encodedKey})
	if err != nil {
		return nil, err
	}
	meter := gapMeter{credit: initialGapCredit}
	for isValid := preceding.Last(); isValid; isValid = preceding.Prev() {
		meter.recordGap(preceding.Stats().ReverseStepCount[pebble.InternalIterCall] - meter.stepCount)
		if meter.credit < 0 || meter.stepCount > maxBackwardSteps {
			start = slices.Concat(preceding.Key(), []byte{0})
			break
		}
	}
	return start, preceding.Close()
}

// recordGaps adds the gaps from start on within its table, at least up to the one that has requiredKey.
func (t *Transaction) recordGaps(start, requiredKey []byte, credit int) error {
	rows, err := t.newRangeIterator(start, kv.PrefixEnd(start[:prefixSize+1]))
	if err != nil {
		return err
	}
	entries := rows.entries
	entries.minCandidateSize = 0
	meter := gapMeter{credit: credit}
	for isValid := rows.First(); isValid; isValid = rows.Next() {
		meter.recordGap(entries.moveCount - meter.stepCount)
		if bytes.Compare(entries.iterator.Key(), requiredKey) < 0 {
			meter.credit = max(meter.credit, credit)
		} else if meter.credit < 0 {
			break
		} else if meter.stepCount > maxForwardSteps {
			t.deletedRanges.resumeKey = slices.Concat(entries.iterator.Key(), []byte{0})
			break
		}
	}
	if t.deletedRanges.resumeKey == nil {
		entries.candidates = trimShortGaps(entries.candidates)
	}
	return rows.Close()
}

// trimShortGaps omits those before the first long gap and after the last one.
func trimShortGaps(gaps []emptyRange) []emptyRange {
	for len(gaps) > 0 && gaps[0].deletedKeyCount < minDeletedRowCount {
		gaps = gaps[1:]
	}
	for len(gaps) > 0 && gaps[len(gaps)-1].deletedKeyCount < minDeletedRowCount {
		gaps = gaps[:len(gaps)-1]
	}
	return gaps
}
