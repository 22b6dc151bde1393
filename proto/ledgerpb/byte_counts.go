package ledgerpb

// AppendCount adds an element to both lists, unless byteCount is 0.
func (counts *ByteCounts) AppendCount(id, byteCount uint64) {
	if byteCount > 0 {
		counts.Ids = append(counts.Ids, id)
		counts.ByteCounts = append(counts.ByteCounts, byteCount)
	}
}
